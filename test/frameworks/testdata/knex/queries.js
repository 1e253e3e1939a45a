const knex = require('knex')(require('./knexfile'));

async function runQueries() {
  const [id] = await knex('customers').insert({ full_name: 'Zoë' });
  await knex('customers').insert({ full_name: 'ZOE' }).onConflict('full_name').merge();
  await knex.batchInsert('orders', [1.1, 2.345, 3].map((price) => ({ customer_id: id, price, quantity: 1 })));
  await knex.transaction(async (transaction) => {
    const order = await transaction('orders').where({ state: 'open', price: 1.1 }).forUpdate().skipLocked().first();
    await transaction('orders').where({ id: order.id }).update({ state: 'paid' }).increment('quantity');
  });
  console.log(await knex('orders').select('price', 'quantity', 'state').orderBy('price'));
  console.log(await knex('customers').join('totals', 'id', 'customer_id').select('full_name', 'total'));
  console.log(await knex('orders').columnInfo('price'));
  console.log(await knex('customers').delete(), await knex('orders').count());
}

runQueries().finally(() => knex.destroy());
