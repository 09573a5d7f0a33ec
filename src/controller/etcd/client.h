// The part of the etcd v3 API that the controllers use.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace flowstitch::controller {

// The keys in [begin, end).
struct EtcdKeyRange {
  std::string begin;
  std::string end;
};

// `prefix` must be non-empty ASCII.
inline EtcdKeyRange make_prefix_range(const std::string& prefix) {
  EtcdKeyRange range{prefix, prefix};
  ++range.end.back();
  return range;
}

struct EtcdCondition {
  std::string key;
  int64_t create_revision = 0;  // 0 requires that the key is absent.
  int64_t lease = 0;            // Unless 0, the key must also have this lease.
};

struct EtcdPut {
  std::string key;
  std::string value;
  int64_t lease = 0;
};

// If `condition` holds, atomically applies the deletions, then the puts, then the reads.
struct EtcdTransaction {
  std::optional<EtcdCondition> condition;
  std::vector<EtcdKeyRange> deletions;
  std::vector<EtcdPut> puts;
  std::vector<EtcdKeyRange> reads;
};

struct EtcdResult {
  bool has_succeeded = false;
  int64_t revision = 0;                       // Of the store, after the transaction.
  std::map<std::string, std::string> values;  // Of all reads, by key.
  std::map<std::string, int64_t> leases;      // Of those keys that have one.
};

struct EtcdLeaseTime {
  int64_t granted_seconds = 0;  // etcd raises a short TTL to 1.5 election timeouts.
  // Rounded down. A new etcd leader restarts each lease, and adds an election timeout.
  int64_t remaining_seconds = 0;

  bool was_renewed_in_last_second() const { return remaining_seconds + 1 == granted_seconds; }
};

// Linearizable and blocking. Every method throws UnavailableError if it
// gets no answer. The operation may then still take effect, at any later time.
class EtcdClient {
 public:
  virtual ~EtcdClient() = default;

  virtual EtcdResult run_transaction(const EtcdTransaction& transaction) = 0;

  virtual int64_t grant_lease(int64_t ttl_seconds) = 0;
  // Neither fails for a lease that has expired.
  virtual void renew_lease(int64_t lease) = 0;
  virtual void revoke_lease(int64_t lease) = 0;
  // Returns nothing for a lease that has expired.
  virtual std::optional<EtcdLeaseTime> read_lease_time(int64_t lease) = 0;
};

}  // namespace flowstitch::controller
