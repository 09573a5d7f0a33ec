#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/base/shard_layout.h"
#include "common/protocol/state_machine.h"
#include "common/versions/version.h"

namespace flowstitch::collector {

// A leader's status or another shard's answer names the current versions for this long.
inline constexpr int64_t kMaxVersionEvidenceAgeUs = 3 * kSecondUs;

// Learns the versions that this shard has missed from the other shards, while no leader names them.
// A leader sends a version once any shard has saved it, so all shards together have every one.
class ShardVersionExchange {
 public:
  ShardVersionExchange(const Timing& timing, Transport& transport)
      : timing_(timing), transport_(transport) {}

  void set_shards(uint16_t own_shard, const ShardLayout& shards);

  // `active` is the result of this shard's last read.
  void send_requests(int64_t now_us, std::span<const VersionPointer> active);
  // `active` must come from a read that began after the arrival of `request`.
  void send_answer(NodeId collector, const pb::ShardVersions& request,
                   std::span<const VersionPointer> active);
  void handle_answer(NodeId collector, const pb::ShardVersions& answer);

  // True if every other shard has answered a recent request, and so always with a single shard.
  bool has_all_answers(int64_t now_us) const;
  // The stored versions in the recent answers.
  std::vector<std::string> list_learned_versions(int64_t now_us) const;

 private:
  Timing timing_;
  Transport& transport_;
  uint16_t own_shard_ = 0;
  ShardLayout shards_;
  std::map<uint16_t, pb::ShardVersions> answers_;  // The last one of each shard.
};

}  // namespace flowstitch::collector
