exports.up = (knex) => knex.schema
  .createTable('customers', (table) => {
    table.increments();
    table.string('full_name', 20).unique();
    table.timestamps(true, true);
  })
  .createTable('orders', (table) => {
    table.increments();
    table.integer('buyer_id').unsigned().references('customers.id').onDelete('CASCADE');
    table.float('price').defaultTo(1);
    table.integer('quantity').checkPositive();
  });

exports.down = (knex) => knex.schema.dropTable('orders').dropTable('customers');
