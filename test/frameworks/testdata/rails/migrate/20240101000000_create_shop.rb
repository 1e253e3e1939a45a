class CreateShop < ActiveRecord::Migration[6.1]
  def change
    create_table :customers do |t|
      t.string :full_name, limit: 20, index: { unique: true }
      t.string :fax
      t.integer :lock_version, default: 0, null: false
      t.timestamps
    end
    create_table :purchases do |t|
      t.references :customer, null: false, foreign_key: { on_delete: :cascade }
      t.decimal :price, precision: 8, scale: 2, unsigned: true
      t.integer :quantity
      t.date :placed_on
    end
    create_table(:tags) { |t| t.string :name, index: { unique: true } }
    create_join_table :customers, :tags
    up_only do
      execute "INSERT INTO customers (id, full_name, created_at, updated_at) VALUES (1, 'First', NOW(), NOW())"
      execute "INSERT INTO purchases (customer_id, price, placed_on) VALUES (1, 9, '2023-01-01')"
    end
  end
end
