const { Customer, Order, sequelize, Sequelize: { Op, fn, col } } = require('./models');

const printResult = (result) => console.log(JSON.stringify(result));

async function useModels() {
  Customer.hasMany(Order);
  if (process.argv.includes('--sync')) {
    await sequelize.sync({ force: true });
    await sequelize.sync({ alter: true });
  }
  const orders = [1, 2, 3].map((number) => ({ price: number * 1.25, weight: number / 10, placedAt: new Date(Date.UTC(2024, number, 1, 20)) }));
  const zoe = await Customer.create({ fullName: 'Zoë', profile: { level: 2 }, state: 'new', Orders: orders }, { include: Order });
  await Customer.findOrCreate({ where: { fullName: 'Ann' } });
  await Customer.upsert({ id: zoe.id, state: 'regular' });
  await sequelize.transaction(async (transaction) => {
    const order = await Order.findOne({ order: ['price'], lock: true, transaction });
    await order.increment('price', { by: 10, transaction });
  });
  printResult(await Order.create({ CustomerId: -1, price: 1 }).catch((error) => [error.name, error.table, error.fields]));
  printResult(await Customer.create({ id: zoe.id }).catch((error) => error.name));
  printResult(await Customer.findAndCountAll({
    attributes: ['fullName', 'state'], where: { profile: { level: { [Op.gte]: 2 } } }, distinct: true, limit: 5, order: [[Order, 'price']],
    include: { model: Order, attributes: ['price', 'weight', 'placedAt'], required: true },
  }));
  printResult(await Order.findAll({ attributes: [[fn('UNIX_TIMESTAMP', fn('MAX', col('placedAt'))), 'latest'], [fn('SUM', col('price')), 'total']], group: 'CustomerId' }));
  await zoe.destroy();
  printResult(await Order.count());
  printResult(await sequelize.getQueryInterface().describeTable('Orders'));
}

useModels().finally(() => sequelize.close());
