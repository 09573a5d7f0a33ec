#include "client/bgp/dump_reader.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <mutex>

#include "client/bgp/dumped_route.h"
#include "client/bgp/mrt_file.h"
#include "common/base/parallel.h"
#include "common/base/time.h"
#include "common/formats/text.h"

namespace flowstitch::client {
namespace {

constexpr int64_t kMaxFileTimeDifferenceUs = 3600 * kSecondUs;

// The best route of one record.
struct Candidate {
  RoutePrefix prefix;
  DumpedRoute::Rank rank;
  AsPath path;
  std::string communities;
};

struct ChunkResult {
  std::vector<Candidate> candidates;
  uint64_t overlong_route_count = 0;
};

Candidate make_candidate(const DumpedRoute& route, const DumpedRoute::Rank& rank,
                         uint32_t local_as) {
  std::optional<std::string> communities =
      normalize_communities(fmt::format("{} {}", route.communities, route.large_communities));
  if (!communities)
    throw InputError("bgpdump prints the communities {}", quote_text(route.communities));
  return {find_route_prefix(parse_address_range(route.prefix)).value(), rank,
          route.make_path(local_as), *std::move(communities)};
}

// Throws InputError unless bgpdump prints exactly the routes that `records` have.
ChunkResult select_routes(const std::string& peer_table, std::span<const MrtRecord> records,
                          const DumpOptions& options) {
  std::string input = peer_table;
  for (const MrtRecord& record : records) input += record.bytes;
  const FileDescriptor output_file = create_memory_file();
  const std::string error = ChildProcess({"bgpdump", "-v", "-m", "-l", "-p", "-"},
                                         create_memory_file(input).get(), output_file.get())
                                .wait_for_error();
  if (!error.empty()) throw InputError("bgpdump refuses the record: {}", error);
  const std::string output = read_memory_file(output_file);
  std::string_view lines = output;
  ChunkResult result;
  for (uint32_t record_index = 0; const MrtRecord& record : records) {
    std::optional<std::pair<DumpedRoute::Rank, DumpedRoute>> best;
    for (const bool has_local_preference : record.has_local_preference) {
      const DumpedRoute route = parse_dumped_route(take_line(lines));
      if (route.record_index != record_index) throw InputError("bgpdump omits a route");
      if (!options.peers.empty() && std::ranges::count(options.peers, route.peer_address) == 0)
        continue;
      if (route.exceeds_text_limit()) {
        ++result.overlong_route_count;
      } else if (const auto rank = route.compute_rank(has_local_preference);
                 !best || rank < best->first) {
        best.emplace(rank, route);
      }
    }
    if (best)
      result.candidates.push_back(make_candidate(best->second, best->first, options.local_as));
    ++record_index;
  }
  return result;
}

// Finds the first bad record by bisection.
ChunkResult read_chunk_routes(const std::string& path, const MrtChunk& chunk,
                              const DumpOptions& options) {
  std::span records(chunk.records);
  try {
    return select_routes(chunk.peer_table, records, options);
  } catch (const InputError& chunk_error) {
    std::string cause = chunk_error.what();
    while (records.size() > 1) {
      const size_t half_size = records.size() / 2;
      try {
        select_routes(chunk.peer_table, records.first(half_size), options);
        records = records.subspan(half_size);
      } catch (const InputError& error) {
        cause = error.what();
        records = records.first(half_size);
      }
    }
    throw DumpError(path, records[0].offset, cause);
  }
}

// Of all files. It has hashes, whose collisions can only delay the refusal until the import.
using PrefixHashes = absl::flat_hash_set<uint64_t>;

void add_prefixes(const ChunkResult& result, PrefixHashes& prefixes) {
  for (const Candidate& candidate : result.candidates) {
    const RoutePrefix prefix = candidate.prefix;
    prefixes.insert(absl::HashOf(+prefix.ip_version, +prefix.high, +prefix.low, +prefix.length));
  }
}

// Runs bgpdump on several chunks at once. Returns the dump's time.
int64_t read_dump(const std::string& path, const DumpOptions& options,
                  std::deque<ChunkResult>& results, PrefixHashes& prefixes) {
  MrtFile file(path);
  std::mutex mutex;
  std::optional<DumpError> first_error;
  const size_t former_count = results.size();
  run_tasks(options.thread_count, {options.thread_count}, [&](size_t, size_t) {
    std::unique_lock lock(mutex);
    try {
      while (!first_error && prefixes.size() <= options.max_prefix_count) {
        const MrtChunk chunk = file.read_chunk();
        if (chunk.records.empty()) return;
        ChunkResult& result = results.emplace_back();
        lock.unlock();
        result = read_chunk_routes(path, chunk, options);
        lock.lock();
        add_prefixes(result, prefixes);
      }
    } catch (const DumpError& error) {
      if (!lock.owns_lock()) lock.lock();
      if (!first_error || error.get_offset() < first_error->get_offset()) first_error = error;
    }
  });
  if (first_error) throw DumpError(*first_error);
  if (prefixes.size() > options.max_prefix_count)
    throw InputError("the dump has more than {} prefixes, which is the limit",
                     options.max_prefix_count);
  if (results.size() == former_count) throw InputError("{} has no unicast route", path);
  return file.get_time_us();
}

}  // namespace

DumpedTable read_dumps(const std::vector<std::string>& paths, const DumpOptions& options) {
  std::deque<ChunkResult> results;
  PrefixHashes prefixes;
  DumpedTable dumped{.time_us = INT64_MAX};
  int64_t last_time_us = 0;
  for (const std::string& path : paths) {
    const int64_t time_us = read_dump(path, options, results, prefixes);
    dumped.time_us = std::min(dumped.time_us, time_us);
    last_time_us = std::max(last_time_us, time_us);
    if (last_time_us - dumped.time_us > kMaxFileTimeDifferenceUs) {
      throw InputError(
          "the files of one import form one table, but the time of {} differs by {} s from "
          "another's; import each dump separately",
          path, (last_time_us - dumped.time_us) / kSecondUs);
    }
  }
  std::vector<Candidate*> candidates;
  for (ChunkResult& result : results) {
    for (Candidate& candidate : result.candidates) candidates.push_back(&candidate);
    dumped.overlong_route_count += result.overlong_route_count;
  }
  std::ranges::stable_sort(candidates, [](const Candidate* left, const Candidate* right) {
    return left->prefix != right->prefix ? left->prefix < right->prefix : left->rank < right->rank;
  });
  RouteTable& table = dumped.table;
  for (Candidate* candidate : candidates) {
    const auto index = static_cast<uint32_t>(table.routes.size());
    if (index > 0 && table.routes.back().prefix == candidate->prefix) continue;
    table.routes.push_back({candidate->prefix, index, index});
    table.paths.push_back(std::move(candidate->path));
    table.community_sets.push_back(std::move(candidate->communities));
  }
  if (table.routes.empty() && dumped.overlong_route_count > 0)
    throw InputError("every route's AS path or communities are too long for bgpdump");
  if (table.routes.empty()) throw InputError("the dump has no route from an address of --peer");
  return dumped;
}

}  // namespace flowstitch::client
