#include "collector/versions/shard_versions.h"

#include <algorithm>

#include "common/base/elapsed.h"

namespace flowstitch::collector {

void ShardVersionExchange::set_shards(uint16_t own_shard, const ShardLayout& shards) {
  own_shard_ = own_shard;
  shards_ = shards;
}

void ShardVersionExchange::send_requests(int64_t now_us, std::span<const VersionPointer> active) {
  pb::ShardVersions request;
  request.set_request_us(now_us);
  for (const VersionPointer& version : active) request.add_known_versions(version->get_number());
  const Message message = make_message(Channel::kVersion, request);
  const int collector_count = shards_.get_shard_count(timing_.get_epoch(now_us)) * kReplicaCount;
  for (NodeId collector{Role::kCollector, 0}; collector.index < collector_count;
       ++collector.index) {
    const auto shard = static_cast<uint16_t>(collector.index / kReplicaCount);
    if (shard == own_shard_) continue;
    if (transport_.get_peer_release(collector) == Release::kVersion6) {
      // Controllers are upgraded after all collectors, so the leader still waits for every shard.
      answers_[shard] = request;
    } else if (transport_.get_queued_bytes(collector) == 0) {
      transport_.send_message(collector, message);
    }
  }
}

void ShardVersionExchange::send_answer(NodeId collector, const pb::ShardVersions& request,
                                       std::span<const VersionPointer> active) {
  pb::ShardVersions answer;
  answer.set_is_answer(true);
  answer.set_request_us(request.request_us());
  const auto& known = request.known_versions();
  for (const VersionPointer& version : active) {
    const uint32_t number = version->get_number();
    if (known.empty() || (number > known[0] && !std::ranges::binary_search(known, number))) {
      answer.add_versions(version->content.data(), version->content.size());
    }
  }
  transport_.send_message(collector, make_message(Channel::kVersion, answer));
}

void ShardVersionExchange::handle_answer(NodeId collector, const pb::ShardVersions& answer) {
  answers_[collector.index / kReplicaCount] = answer;
}

bool ShardVersionExchange::has_all_answers(int64_t now_us) const {
  for (uint16_t shard = 0; shard < shards_.get_shard_count(timing_.get_epoch(now_us)); ++shard) {
    const auto answer = answers_.find(shard);
    if (shard != own_shard_ &&
        (answer == answers_.end() ||
         has_elapsed(now_us, answer->second.request_us(), kMaxVersionEvidenceAgeUs))) {
      return false;
    }
  }
  return true;
}

std::vector<std::string> ShardVersionExchange::list_learned_versions(int64_t now_us) const {
  std::vector<std::string> contents;
  for (const auto& [shard, answer] : answers_) {
    if (has_elapsed(now_us, answer.request_us(), kMaxVersionEvidenceAgeUs)) continue;
    contents.insert(contents.end(), answer.versions().begin(), answer.versions().end());
  }
  return contents;
}

}  // namespace flowstitch::collector
