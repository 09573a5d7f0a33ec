# HTTP library, tokens and revocation

## Boost.Beast instead of cpp-httplib

The server derived from cpp-httplib's, called its protected `process_request`, and removed request headers to
stop it from compressing. It could not tell a handler that its client had gone.

| Option | Outcome |
|---|---|
| Beast, asynchronous on one thread | Not built. Handlers block and stream gigabytes, so all TLS encryption would share one core, and each chunk would need a handover. |
| Beast, one `io_context` per connection, for its stream timeouts | Not built: three more descriptors for each of 512 connections. |
| Beast's blocking calls on a thread per connection | Chosen. Asio's blocking calls ignore `SO_RCVTIMEO`, so the listener thread enforces deadlines with `shutdown`. The same `poll` sees `POLLRDHUP` and cancels the request. |

The client moved too. That deleted three workarounds (an address comparison, a sleep per session ticket, a
body that ended inside a chunk's CRLF), and it was the only way to omit the `Accept` header. etcd's
`AuthInfoFromTLS` logs its warning exactly when the gateway forwards that header. Turning `client-cert-auth`
off would silence it as well, because `trusted-ca-file` alone already demands a certificate, but a later etcd
that separated the two settings would then be open.

A wrong guess: that `header_limit` bounds a header. In 1.81 it bounds only the unparsed rest, so many short
fields passed. The existing test caught it, and the session now counts the bytes.

Boost.URL's parser follows RFC 3986 and refuses `|`, `[` and `>`, which browsers or curl send as they are.
Only its percent-decoding is used.

## Where tokens and revocations live

| Option | Problem |
|---|---|
| etcd | Collectors and routers have no access to it, by design. |
| Objects in the collectors' store | Controllers and routers would learn of a revoked collector from collectors. |
| An X.509 revocation list | It names serial numbers. Renewal keeps the key, so earlier certificates of a leaked key would stay valid. |
| One file of digests that nodes reread | Chosen. Operators already distribute `hash.keys` this way. |

## etcd's settings

The heartbeat is the deployment's longest round trip, twice `path_delay_ms`, and the election timeout ten of
them: 300 ms and 3 s by default. etcd grants no lease shorter than 1.5 election timeouts, so a dead controller
is replaced after 5 s instead of 3.
