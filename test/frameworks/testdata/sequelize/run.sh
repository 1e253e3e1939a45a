sequelize init >/dev/null
cat >config/config.json <<END
{"development": {"dialect": "mysql", "logging": false, "timezone": "+05:30", "username": "root", "password": "$DATABASE_PASSWORD",
  "database": "$DATABASE_NAME", "host": "$DATABASE_HOST", "port": $DATABASE_PORT, "dialectOptions": {"socketPath": "$DATABASE_SOCKET"}}}
END
sequelize model:generate --name Customer --attributes 'fullName:string,profile:json,state:enum:{new,regular}' >/dev/null
sequelize model:generate --name Order --attributes 'CustomerId:integer,price:decimal,weight:float,placedAt:date' >/dev/null
mv constraints.js migrations/99990101000000-constraints.js
sequelize db:migrate >/dev/null
node queries.js
sequelize db:migrate:undo:all >/dev/null
sequelize db:migrate:status | grep -c '^down'
sequelize db:migrate >/dev/null
node queries.js --sync
