module.exports = {
  async up(schema, Sequelize) {
    await schema.changeColumn('Orders', 'price', { type: Sequelize.DECIMAL(8, 2).UNSIGNED, allowNull: false, defaultValue: 0 });
    await schema.addConstraint('Orders', {
      type: 'foreign key', name: 'order_customer', fields: ['CustomerId'], references: { table: 'Customers', field: 'id' }, onDelete: 'cascade', onUpdate: 'cascade',
    });
    await schema.addConstraint('Customers', { type: 'unique', name: 'unique_name', fields: ['fullName'] });
    await schema.addIndex('Orders', ['placedAt', 'price']);
    await schema.addColumn('Customers', 'mail', Sequelize.STRING);
    await schema.renameColumn('Customers', 'mail', 'email');
  },
  async down(schema, Sequelize) {
    await schema.removeColumn('Customers', 'email');
    await schema.removeIndex('Orders', ['placedAt', 'price']);
    await schema.removeConstraint('Customers', 'unique_name');
    await schema.removeConstraint('Orders', 'order_customer');
    await schema.changeColumn('Orders', 'price', Sequelize.DECIMAL);
  },
};
