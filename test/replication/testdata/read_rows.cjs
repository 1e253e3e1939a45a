// Usage: node read_rows.cjs ADDRESS USER PASSWORD EVENT_COUNT
// Prints the first row events of a binlog as @vlasky/zongji decodes them. ADDRESS is HOST:PORT or the path of a socket.
const { pathToFileURL } = require('node:url');

const [address, user, password, eventCount] = process.argv.slice(2);
const [host, port] = address.split(':');
const endpoint = port ? { host, port: Number(port), ssl: { rejectUnauthorized: false } } : { socketPath: address };

import(pathToFileURL(`${process.env.NODE_PATH}/@vlasky/zongji/index.js`)).then(({ default: ZongJi }) => {
  const reader = new ZongJi({ ...endpoint, user, password, dateStrings: true, timezone: 'Z' });
  let remainingCount = Number(eventCount);
  reader.on('binlog', (event) => {
    if (!event.rows) return;
    const text = JSON.stringify(event.rows, (_, value) => (typeof value === 'bigint' ? `${value}n` : value));
    process.stdout.write(`${event.getTypeName()} ${text}\n`, --remainingCount === 0 ? () => process.exit(0) : undefined);
  });
  reader.on('error', (error) => {
    console.error(error);
    process.exit(1);
  });
  reader.start({ serverId: 79, gtidSet: '' });
});
