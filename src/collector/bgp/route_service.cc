#include "collector/bgp/route_service.h"

#include <algorithm>

#include "common/base/heap.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

// One for the present, which hunts use, and one for an analyst's period.
constexpr size_t kCachedHistoryCount = 2;

// Returns null if `catalog` has other entries up to the sequence number of `revision`.
std::shared_ptr<const RouteCatalog> find_revision(std::shared_ptr<const RouteCatalog> catalog,
                                                  const std::string& revision) {
  if (catalog->get_revision() == revision) return catalog;
  std::vector<pb::RouteCatalogEntry> entries = catalog->get_entries();
  const uint64_t last_sequence = std::strtoull(revision.c_str(), nullptr, 10);
  std::erase_if(entries, [&](const auto& entry) { return entry.sequence() > last_sequence; });
  catalog = std::make_shared<const RouteCatalog>(std::move(entries));
  return catalog->get_revision() == revision ? catalog : nullptr;
}

}  // namespace

std::shared_ptr<const RouteCatalog> RouteService::read_catalog() {
  std::unique_lock lock(mutex_);
  std::shared_ptr<const RouteCatalog> catalog = catalog_;
  lock.unlock();
  if (send_request_) {
    const auto response = parse_proto<pb::RouteCatalog>(send_request_(
        {.path = kRouteCatalogPath, .parameters = {{"known_revision", catalog->get_revision()}}}));
    if (response.is_unchanged()) return catalog;
    catalog = std::make_shared<const RouteCatalog>(
        std::vector(response.entries().begin(), response.entries().end()));
  } else {
    catalog = store_.read_catalog();
  }
  lock.lock();
  return catalog_ = catalog;
}

std::shared_ptr<const RouteCatalog> RouteService::read_catalog(const std::string& revision) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const RouteCatalog> known = catalog_;
  lock.unlock();
  if (auto catalog = find_revision(known, revision)) return catalog;
  if (auto catalog = find_revision(read_catalog(), revision)) return catalog;
  throw UnavailableError("two changes of the route tables have overlapped with the query; retry");
}

void RouteService::load_tables(const RouteCatalog& catalog, const EpochRange& range,
                               RouteLookup& lookup) {
  const std::vector<TableSpan> spans = catalog.list_spans(range, timing_);
  std::optional<CachedHistory> cached = find_history(spans);
  if (!cached) {
    const std::lock_guard lock(build_mutex_);
    cached = find_history(spans);
    if (!cached) cached = build_history(catalog, spans);
    trim_heap(SIZE_MAX);
  }
  lookup.history = cached->history;
  lookup.periods = {{}};
  for (const auto& [entry, epochs] : spans) {
    const uint32_t version = cached->versions.at(entry->table_hash());
    if (lookup.periods.back().first_epoch == epochs.first) lookup.periods.pop_back();
    if (lookup.periods.empty() || lookup.periods.back().version != version) {
      lookup.periods.push_back({epochs.first, version});
    }
    lookup.periods.push_back({epochs.last + 1});
  }
}

std::optional<RouteService::CachedHistory> RouteService::find_history(
    const std::vector<TableSpan>& spans) {
  if (spans.empty()) {
    return CachedHistory{{}, std::make_shared<const RouteHistory>(std::span<const RouteStep>())};
  }
  const std::lock_guard lock(mutex_);
  const auto cached = std::ranges::find_if(histories_, [&](const CachedHistory& candidate) {
    return std::ranges::all_of(spans, [&](const TableSpan& span) {
      return candidate.versions.contains(span.entry->table_hash());
    });
  });
  if (cached == histories_.end()) return std::nullopt;
  histories_.splice(histories_.begin(), histories_, cached);
  return *cached;
}

// The versions are in the order of their first imports, in which each usually changes the last.
RouteService::CachedHistory RouteService::build_history(const RouteCatalog& catalog,
                                                        std::vector<TableSpan> spans) {
  std::map<const pb::RouteCatalogEntry*, std::vector<const pb::RouteCatalogEntry*>> chains;
  for (const TableSpan& span : spans) {
    const auto chain = catalog.list_chain(span.entry->table_hash());
    chains.emplace(chain.back(), chain);
  }
  CachedHistory result;
  std::vector<RouteStep> steps;
  std::vector<uint64_t> content_hashes;
  const pb::RouteCatalogEntry* applied = nullptr;
  for (const auto& [entry, chain] : chains) {
    const auto position = std::ranges::find(chain, applied);
    for (auto link = position == chain.end() ? chain.begin() : position + 1; link != chain.end();
         ++link) {
      steps.push_back({.is_whole = link == chain.begin(), .ends_version = *link == entry});
      content_hashes.push_back((*link)->content_hash());
    }
    result.versions.emplace(entry->table_hash(), result.versions.size());
    applied = entry;
  }
  for (size_t index = 0; SharedBytes & content : read_contents(content_hashes)) {
    steps[index++].content = std::move(content);
  }
  result.history = std::make_shared<const RouteHistory>(steps, limits_);
  const std::lock_guard lock(mutex_);
  histories_.push_front(result);
  if (histories_.size() > kCachedHistoryCount) histories_.pop_back();
  return result;
}

std::vector<SharedBytes> RouteService::read_contents(const std::vector<uint64_t>& content_hashes) {
  if (!send_request_) return store_.read_contents(content_hashes);
  std::erase_if(fetched_contents_, [&](const auto& entry) {
    return std::ranges::count(content_hashes, entry.first) == 0;
  });
  pb::RouteContents request;
  for (const uint64_t hash : content_hashes) {
    if (!fetched_contents_.contains(hash)) request.add_hashes(hash);
  }
  if (request.hashes_size() > 0) {
    auto response = parse_proto<pb::RouteContents>(send_request_(
        {.method = "POST", .path = kRouteContentsPath, .body = request.SerializeAsString()}));
    for (int index = 0; index < std::min(response.contents_size(), request.hashes_size());
         ++index) {
      fetched_contents_.emplace(request.hashes(index),
                                std::move(*response.mutable_contents(index)));
    }
  }
  std::vector<SharedBytes> contents;
  for (const uint64_t hash : content_hashes) contents.push_back(fetched_contents_.at(hash));
  return contents;
}

}  // namespace flowstitch::collector
