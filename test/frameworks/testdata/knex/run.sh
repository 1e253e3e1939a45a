knex migrate:latest
node queries.js
knex migrate:rollback --all
knex migrate:latest
