# A string parameter failed under SET NAMES binary

**Found by** the independent model tester of clients. `CONCAT(?, '%')` gave error 1105.

**Cause.** `typeBinaryArguments` asserted that a binary parameter holds `[]byte`. In such a session it holds a string.

**Fix.** It accepts both. `UPPER` and `LOWER` keep the bytes there, as in MySQL.

**Test.** `TestGateway/binary_session_parameters`.
