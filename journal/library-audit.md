# Audit of library and kernel assumptions

The code was read against the sources named below. Findings come from reading unless a test is named.

## cpp-httplib

Source: `httplib.h` of 0.11.4, and the header and imported symbols of Debian's build.

| Assumed | Result | Fix |
|---|---|---|
| The read timeout limits a request | It limits each wait. A client that sends a byte every few seconds keeps one of the 64 threads (2 for metrics). | `http/server.cc`; `AnswersWhile*OccupyEverySlot` |
| Headers are bounded | A line is buffered before its length is checked, and the line count has no limit. Only the API had a workaround. | The stream counts bytes |
| `Connection: close` in a response closes | Only the request's header does, so the body of a refused request was parsed as further requests. | `DoesNotParseAnUnreadBodyAsARequest` |
| The listener outlives errors of `accept` | Any error but EMFILE, EINTR and EAGAIN closes it for good, without a message. | Log and retry |
| A cut chunked body is an error for the client | Not if it ends between a chunk's CR and LF. | The server keeps those two bytes in one TLS record |
| Descriptors above 1,023 work | They do: Debian's build imports `poll`, not `select`. | |

Options for slow clients: more threads only raise the count, and a deadline alone lets reconnecting
clients keep every thread. An Asio proxy in front would copy every response. We kept the library's
parser and routing behind its `process_request`, and replaced the accept loop and the stream. That also
removed the count of TLS records in an OpenSSL callback. A flood of new connections still delays
clients, by about 1 s per 512 connections in the backlog.

Left: the client takes a connection with a pending TLS close alert for alive, so the first request to a
restarted etcd member can fail. The next one uses another member.

## etcd

Source: 3.4.23, `embed/{config,serve}.go`, `etcdserver/{server,apply,quota}.go`, and the lease service
and revision compactor under `etcdserver/api/`.

| Assumed | Result | Fix |
|---|---|---|
| Requests may have 1.5 MiB; a response may exceed gRPC's default limit | Both hold. | |
| Renewing an expired lease is no error | It returns a TTL of 0. The guarded read that follows detects the expiry. | |
| Compaction keeps the database below 2 GiB | It runs every 5 minutes, which allows over 100 versions of 60 kB per second. | |
| Compaction bounds a member's memory | The Raft log is separate, and is cut at a snapshot, every 100,000 entries. If half are 60 kB versions, that is 3 GB (computed). | `snapshot-count: 1000`; 5,000 more entries always stay |
| No write follows one that timed out | After a loss of etcd's data several commits are queued at once, so a version could be committed without its predecessor. | `NoCommitFollowsOneWithAnUnknownOutcome` |

## Files

Source: madvise(2).

An unreadable page of a mapping raises SIGBUS. The scrub at each start reached the same page, so the
collector never stayed up. Options:

- `pread` for verification copies every byte and needs a descriptor per mapping.
- A signal handler that maps zeros over the page could feed those zeros to a query that had already
  verified it, and so give a wrong answer.
- Chosen: `MADV_POPULATE_READ` before each checksum, which returns EFAULT instead of the signal. A page
  that fails later still ends the process, but only once. The tests truncate a mapped file; none uses
  a failing device. The call takes 0.6 to 0.8 µs for up to 64 KiB of cached pages.

A range-based loop over `directory_iterator` throws `filesystem_error` on a read error even if it was
constructed with an error code, and callers catch only `Error`. It now uses `increment`.

A full disk stopped all saving, because retention had no default size. A limit on free space would let
another program's files delete the history, and one replica's deletion already shows in answers. The
default is therefore 90% of the capacity, and never less than the size at the start, so that an upgrade
deletes nothing in bulk. Each early deletion is logged and counted.

## IPFIX

Source: RFC 7011, sections 9.3 to 10.4.4.

| Assumed | Result | Fix |
|---|---|---|
| The sequence number counts the earlier data records | Holds. | |
| A send fails once the receiver has stopped | Only after a round trip. Records sent meanwhile were logged as exported, although the receiver had stopped between two epochs. | Wait 300 ms after the templates that end an idle period. No test: loopback reports the error at once. |
| An exported epoch is in the destination file | The state was synced, but not the file. | `SyncsTheDestinationAfterAnEpoch` |
| The transports conform | The RFC requires SCTP, messages within the path MTU, and by default one TCP connection attempt per minute. | Documented |

## Capture

Source: libbpf 1.1 (`ringbuf.c`, `bpf_tc_attach`), and the IETF draft of pcapng.

| Assumed | Result | Fix |
|---|---|---|
| A callback's error consumes its record; a record in progress stops reading without an error | Both hold. | |
| A simple packet block's data ends at the original length or the block's end | The interface's snap length limits it too, so up to 3 bytes of padding were parsed as headers. | `ExcludesThePaddingOfATruncatedSimplePacket` |

Further sources: Linux's `Documentation/bpf/{ringbuf,bpf_design_QA}.rst` and
`networking/segmentation-offloads.rst`, excerpts of `ringbuf_map_poll_kern` and `qdisc_pkt_len_init`,
`linux/bpf.h`, netlink(7), glibc's `ifaddrs.c` (2019) and libpcap's `sf-pcap.c`.

| Assumed | Result | Fix |
|---|---|---|
| Records arrive in reservation order, a full ring fails at once, and `poll` sees a reserved record | All hold. libbpf rounds the size up to a valid one. | |
| The filter is within the verifier's limits | Its buffer has 280 of the 512 stack bytes. Only loading proves acceptance, and Linux 5.11 was not tried. | |
| ENOBUFS reports lost notifications; an interrupted dump is not used | Both hold: `getifaddrs` discards a dump with `NLM_F_DUMP_INTR`. | |
| `gso_size` divides the UDP payload unless the port is a known tunnel's | A tunnel may use any port. Its inner headers then added a segment, so the packet counter was too high. | A count above `gso_segs` is a capture drop; `TunnelOnAnUnknownUdpPortIsNotOvercounted` |
| Every UDP segment has a UDP header | Not with UFO, and `__sk_buff` has no `gso_type`. Dropping all aggregated UDP would lose far more. | Documented |
| The captured length precedes the original length in pcap | Only from version 2.4 on. | `ReadsTheLengthsOfAnOldPcapVersionInEitherOrder` |

## OpenSSL and Asio

Source: the manual pages of OpenSSL 3.0 (`SSL_get_error`, `SSL_CTX_set_verify`,
`SSL_CTX_use_certificate`, `X509_VERIFY_PARAM_set_flags`, `X509_sign`, `BIO_f_ssl`, `EVP_EncryptInit`),
Asio 1.22 (`engine.ipp`, `context.ipp`, `connect.hpp`, `resolver_service_base.ipp`) and `httplib.h`.

| Assumed | Result | Fix |
|---|---|---|
| Both node peers are verified; Asio clears the error queue and reports truncation; AES works in place | All hold. | |
| The HTTP client verifies the host | The library ignores the length of a certificate's address and also compares uninitialized bytes, so `7f00:1::` matches 127.0.0.1. The certificate must still come from the authority. | OpenSSL checks the host too; `ClientRejectsACertificateWhoseIpv6AddressStartsWithTheHost` |
| The HTTP client starts with an empty error queue | The library never clears it. | Cleared per request |
| Signing fails with the wrong authority key | `X509_sign` never sees the issuer's certificate, so a renewal replaced every certificate with an invalid one. | `RenewalWithAnotherAuthoritysKeyKeepsTheCertificates` |
| Loading a key checks it against the certificate | A context holds one pair per algorithm. | `SSL_CTX_check_private_key` |
| Connecting tries every address of a name | One timeout covered them all, so a first address that discards packets hid the others forever. | A timeout per address. With such an address first, `ConnectsToAHostName` passed in 2.2 s (one manual run). |
| Connections resolve independently | One thread serves all queries. | Literal addresses skip it. Names still wait for each other. |

## Durability

Source: fsync(2) and close(2). No test injects these failures.

| Assumed | Result | Fix |
|---|---|---|
| A failed `fsync` must not be retried | The collector leaves the segment, and the spool keeps its objects in memory. | |
| `write` or `fsync` reports every error | NFS and quotas may report one only at `close`. | Checked |
| Syncing the data directory's parent makes it durable | Not if the parent was created too. | Each new ancestor is synced |

Left: the file is reopened for `fsync`. The manual page promises a writeback error only to descriptors
that were open at the time; the kernel source for the wider rule of Linux 4.17 was not opened.

## Clp

Source: `ClpModel.hpp`. Only the planner's tests use Clp, and they set no iteration or time limit. They
read the objective without checking `status()`, so a failed reference solve would look like an error
of the planner.
