exports.up = (knex) => knex.schema
  .alterTable('customers', (table) => table.string('full_name', 80).notNullable().alter())
  .alterTable('orders', (table) => {
    table.renameColumn('buyer_id', 'customer_id');
    table.enu('state', ['open', 'paid']).defaultTo('open');
    table.index(['state', 'price']);
  })
  .createView('totals', (view) => {
    view.columns(['customer_id', 'total']);
    view.as(knex('orders').select('customer_id').sum('price').groupBy('customer_id'));
  });

exports.down = (knex) => knex.schema.dropView('totals').alterTable('orders', (table) => {
  table.dropIndex(['state', 'price']);
  table.dropColumn('state');
  table.renameColumn('customer_id', 'buyer_id');
});
