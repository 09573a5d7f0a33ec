// etcd's keys, revisions and leases in memory, with an injected clock.
#pragma once

#include <functional>
#include <map>

#include "common/base/error.h"
#include "common/base/time.h"
#include "controller/etcd/client.h"

namespace flowstitch {

class MemoryEtcd : public controller::EtcdClient {
 public:
  explicit MemoryEtcd(std::function<int64_t()> get_time_us)
      : get_time_us_(std::move(get_time_us)) {}

  controller::EtcdResult run_transaction(const controller::EtcdTransaction& transaction) override {
    expire_leases();
    if (const auto& condition = transaction.condition) {
      const auto entry = entries_.find(condition->key);
      const int64_t revision = entry == entries_.end() ? 0 : entry->second.create_revision;
      if (revision != condition->create_revision) return {false, revision_};
      const int64_t lease = entry == entries_.end() ? 0 : entry->second.lease;
      if (condition->lease != 0 && lease != condition->lease) return {false, revision_};
    }
    validate_puts(transaction.puts);
    revision_ += !transaction.deletions.empty() || !transaction.puts.empty();
    for (const auto& [begin, end] : transaction.deletions) {
      entries_.erase(entries_.lower_bound(begin), entries_.lower_bound(end));
    }
    for (const auto& [key, value, lease] : transaction.puts) {
      Entry& entry = entries_.try_emplace(key, Entry{revision_}).first->second;
      entry = {entry.create_revision, value, lease};
    }
    controller::EtcdResult result{true, revision_};
    for (const auto& [begin, end] : transaction.reads) {
      for (auto entry = entries_.lower_bound(begin); entry != entries_.lower_bound(end); ++entry) {
        result.values[entry->first] = entry->second.value;
        if (entry->second.lease != 0) result.leases[entry->first] = entry->second.lease;
      }
    }
    return result;
  }

  int64_t grant_lease(int64_t ttl_seconds) override {
    leases_[++last_lease_] = {get_time_us_(), ttl_seconds * kSecondUs};
    return last_lease_;
  }

  void renew_lease(int64_t lease) override {
    expire_leases();
    if (leases_.contains(lease)) leases_[lease].start_us = get_time_us_();
  }

  void revoke_lease(int64_t lease) override {
    leases_.erase(lease);
    expire_leases();
  }

  std::optional<controller::EtcdLeaseTime> read_lease_time(int64_t lease) override {
    expire_leases();
    if (!leases_.contains(lease)) return std::nullopt;
    const auto [start_us, ttl_us] = leases_[lease];
    return {{ttl_us / kSecondUs, (start_us + ttl_us - get_time_us_() - 1) / kSecondUs}};
  }

  // As in etcd, revisions then start again, but lease ids do not.
  void erase_data() {
    entries_.clear();
    leases_.clear();
    revision_ = 1;
  }

 private:
  static constexpr size_t kMaxRequestBytes = size_t{3} << 19;

  struct Entry {
    int64_t create_revision = 0;
    std::string value;
    int64_t lease = 0;
  };
  struct Lease {
    int64_t start_us = 0;
    int64_t ttl_us = 0;
  };

  bool is_expired(int64_t lease) const { return lease != 0 && !leases_.contains(lease); }

  void validate_puts(const std::vector<controller::EtcdPut>& puts) const {
    size_t byte_count = 0;
    for (const controller::EtcdPut& put : puts) {
      if (is_expired(put.lease)) throw UnavailableError("lease {} has expired", put.lease);
      byte_count += put.key.size() + put.value.size();
    }
    if (byte_count > kMaxRequestBytes) throw UnavailableError("{} bytes are too many", byte_count);
  }

  void expire_leases() {
    std::erase_if(leases_, [now_us = get_time_us_()](const auto& lease) {
      return now_us >= lease.second.start_us + lease.second.ttl_us;
    });
    revision_ += std::erase_if(entries_, [&](const auto& entry) {
                   return is_expired(entry.second.lease);
                 }) > 0;
  }

  std::function<int64_t()> get_time_us_;
  std::map<std::string, Entry> entries_;
  std::map<int64_t, Lease> leases_;
  int64_t revision_ = 1;
  int64_t last_lease_ = 0;
};

}  // namespace flowstitch
