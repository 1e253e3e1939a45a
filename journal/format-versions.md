# Format and protocol versions

## Problem

22dcf4d refused every data directory of another format version, opened Pebble at `FormatNewest`, and let nodes of any
version talk. A new Pebble would have converted stores silently, and a new command would have been skipped by an old replica.

## Stored data

Version 3 reads every record and file of version 2, so the conversion is one atomic replacement of `node.json`, before a
role opens anything. Rewriting data at the first start was rejected: it would take hours at 400 GB per store, and need
its own recovery from crashes.

The test opens directories that the release itself wrote, because a writer of the old format kept in the tree would drift
with the code. They compress to 0.8 MB. etcd stores its members' addresses, so the archive has fixed ports, below those of local clusters.

## The handshake

It must work against 22dcf4d, which knows nothing of it.

| Option | Verdict |
|---|---|
| A version in the ALPN name | The handshake fails with "no application protocol", and neither side learns the other's version. |
| A version in the server name | The certificate is valid for one name only, and the server cannot answer with its own. |
| A first message | Costs a round trip, and differs for gRPC, frames and HTTP. |
| **A second, self-signed certificate in the chain** | Old peers ignore it. Both sides learn the number. Chosen. |

A refused gRPC client gets the reason as the status of its calls. etcd's own connections cannot carry the version, but a
member starts etcd only after its peers have answered a request that does.
