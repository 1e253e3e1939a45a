class ChangeShop < ActiveRecord::Migration[6.1]
  def change
    rename_table :purchases, :orders
    rename_column :customers, :full_name, :name
    remove_column :customers, :fax, :string
    add_reference :customers, :referrer, foreign_key: { to_table: :customers, on_delete: :nullify }
    change_table :customers, bulk: true do |t|
      t.json :profile
      t.boolean :is_active, default: true, null: false
      t.index %i[is_active name]
    end
    change_column_null :orders, :quantity, false, 1
    change_column_default :orders, :quantity, from: nil, to: 1
    change_column_comment :orders, :price, from: nil, to: "without tax"
    change_table_comment :orders, from: nil, to: "one for each purchase"
    add_index :orders, %i[placed_on price], order: { price: :desc }
    add_check_constraint :orders, "quantity > 0", name: "quantity_is_positive"
    create_table :archived_orders, as: "SELECT id, price FROM orders"
    reversible do |direction|
      direction.up { change_column :customers, :name, :string, limit: 80 }
      direction.down { change_column :customers, :name, :string, limit: 20 }
    end
  end
end
