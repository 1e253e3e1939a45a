# A meta follower stayed disconnected after a partition

Found by the independent model tester of client histories: `healed_meta_follower_stays_disconnected`.

**Symptom.** 10 s after a partition of 58 s had healed, the death of the other follower stopped all writes for 45 s.

**Cause.** etcd's streams had no timeout at either end, so they kept their connections until TCP's next retransmission. The node's own listener
set none. etcd's client means to, but sets `Dial` on a transport that already has `DialContext`, which takes precedence.

**Failed fix.** A write deadline of 5 s still left 21 s: a stream with little traffic takes a minute to fill the socket's buffer, and no write blocks before that.

**Fix.** On Linux, a peer connection ends once data has been unacknowledged for 5 s (`TCP_USER_TIMEOUT`). etcd then sends by separate requests until the peer opens a new stream.

**Test.** `TestPeerConnectionEndsWithoutAcknowledgements`.
