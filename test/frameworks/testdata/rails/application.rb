require "rails"
require "active_record/railtie"
require "active_storage/engine"
require "action_text/engine"

ENV["DATABASE_URL"] = format("mysql2://root:%s@%s:%s/%s?socket=%s&encoding=utf8mb4", *%w[PASSWORD HOST PORT NAME SOCKET].map { |name| CGI.escape(ENV.fetch("DATABASE_#{name}")) })

class Shop < Rails::Application
  config.load_defaults 6.1
  config.root = __dir__
  config.eager_load = false
  config.logger = Logger.new(nil)
  config.active_job.queue_adapter = :inline
  config.active_storage.service_configurations = { local: { service: "Disk", root: "storage" } }
  config.active_storage.service = :local
end
Shop.initialize!

class Customer < ActiveRecord::Base
  has_many :orders
  has_and_belongs_to_many :tags
  has_one_attached :contract
  has_rich_text :biography
end

class Order < ActiveRecord::Base
  belongs_to :customer
end

class Tag < ActiveRecord::Base; end

def print_error
  yield
rescue ActiveRecord::ActiveRecordError => error
  p error.class
end

def use_models
  zoe = Customer.create!(name: "Zoë", referrer_id: 1, profile: { level: 2 }, biography: "<b>Hello</b>", tags: [Tag.new(name: "new")])
  zoe.contract.attach(io: StringIO.new("signed"), filename: "contract.txt")
  Order.insert_all((1..5).map { |number| { customer_id: zoe.id, price: number * 1.25, quantity: number, placed_on: Date.new(2024, number, 1) } })
  Tag.upsert_all([{ name: "NEW" }, { name: "old" }])
  Customer.transaction do
    zoe.reload.lock!.update!(is_active: false)
    Customer.transaction(requires_new: true) do
      Order.delete_all
      raise ActiveRecord::Rollback
    end
    p Order.joins(:customer).where(customers: { is_active: false }).update_all("quantity = quantity + 1")
  end
  print_error { Customer.create!(name: "zoe") }
  print_error { Order.insert!({ customer_id: -1 }) }
  print_error { Order.first.update!(quantity: 0) }
  print_error { Order.first.update!(price: -1) }
  print_error { Customer.find(zoe.id).touch && zoe.update!(name: "Stale") }
  p Customer.with_attached_contract.with_rich_text_biography.find(zoe.id).then { |found| [found.contract.download, found.biography.to_plain_text, found.profile] }
  p Customer.left_joins(:orders).group(:name).order(:name).sum("price * quantity")
  p Customer.eager_load(:orders, :tags).order(:name).limit(2).map { |found| [found.orders.size, found.tags.map(&:name)] }
  p Order.where(placed_on: Date.new(2024, 2, 1)..).order(price: :desc).offset(1).pluck(:price, :placed_on), Order.average(:quantity)
  p Order.in_batches(of: 4).map(&:count), Customer.where.missing(:tags).pluck(:name)
  Customer.find(1).destroy!
  p Order.count, zoe.reload.referrer_id
end

def dump_schema = ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string

ActiveRecord::Migration.verbose = false
directories = %w[activestorage actiontext actionmailbox].map { |name| "#{Gem::Specification.find_by_name(name).gem_dir}/db/migrate" }
migrations = ActiveRecord::MigrationContext.new(directories + ["migrate"], ActiveRecord::SchemaMigration)
p migrations.migrate.map(&:name)
use_models
File.write("schema.rb", dump_schema)
puts dump_schema
p migrations.migrate(0).map(&:name), ActiveRecord::Base.connection.tables.sort
load "schema.rb"
puts dump_schema
