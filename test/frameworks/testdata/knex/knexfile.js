const { DATABASE_HOST: host, DATABASE_PORT: port, DATABASE_SOCKET: socketPath, DATABASE_PASSWORD: password, DATABASE_NAME: database } = process.env;

module.exports = { client: 'mysql2', connection: { user: 'root', host, port, socketPath, password, database } };
