// The controllers' state in etcd. See docs/formats/etcd-keys.md. Every call blocks, and throws
// UnavailableError if its outcome is unknown.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "common/versions/version.h"
#include "controller/etcd/client.h"

namespace flowstitch::controller {

struct OperatorRequests {
  std::set<RouterId> drained_routers;
  uint32_t hash_key_id = 0;  // 0 if no rotation was ever requested.
  // The controllers that skip a number when they take over. Those of release 0.6.0 do not.
  std::set<uint16_t> skipping_controllers;
};

void request_drain(EtcdClient& etcd, RouterId router, bool is_drained);
void request_hash_key(EtcdClient& etcd, uint32_t key_id);
OperatorRequests read_requests(EtcdClient& etcd);

// The committed versions that are not deactivated, ascending.
std::vector<VersionPointer> read_active_versions(EtcdClient& etcd);

// What a controller inherits when it becomes the leader.
struct Term {
  uint64_t number = 0;                   // Greater than that of every earlier leader.
  std::vector<VersionPointer> versions;  // Committed and active, ascending.
  OperatorRequests requests;
};

struct TermId {
  int64_t revision = 0;  // That created the leader key.
  int64_t lease = 0;
};

struct CampaignResult {
  std::optional<TermId> term;     // Absent if another controller leads.
  bool has_seen_renewal = false;  // That one has renewed its lease within the last second.
};

// One controller's session. Its writes take effect only while it holds the leader key. After a
// write has thrown, further ones fail until the next campaign, which ends the term in etcd. So no
// write overtakes a lost or delayed one.
class ControlStore {
 public:
  ControlStore(EtcdClient& etcd, uint16_t controller_index, int64_t lease_seconds);

  // Ends the session's term, if any, and starts a new one unless another controller leads. With
  // `may_revoke`, it takes over from a leader that has not renewed its lease in the last second.
  CampaignResult run_campaign(bool may_revoke = false);
  // Makes this session write in the term that it or another session has won. Returns nothing if
  // that term has ended.
  std::optional<Term> open_term(const TermId& id);
  void end_term();

  // Extends the term. Returns nothing if it has ended.
  std::optional<OperatorRequests> confirm_term();

  // These return false if the term has ended.
  bool commit_version(const Version& version);
  bool deactivate_versions_before(uint32_t version);
  bool remove_drain_request(RouterId router);

 private:
  bool write_as_leader(EtcdTransaction transaction);
  EtcdResult run_as_leader(EtcdTransaction transaction);

  EtcdClient& etcd_;
  uint16_t controller_index_;
  int64_t lease_seconds_;
  int64_t lease_ = 0;
  int64_t term_ = 0;  // The revision that created the leader key; 0 outside a term.
};

}  // namespace flowstitch::controller
