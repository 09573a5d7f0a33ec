#include "collector/bgp/route_store.h"

#include <xxhash.h>

#include <algorithm>

#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

// The sequence number of a content. Those of the catalog's entries start at 1.
constexpr uint32_t kContentSequence = 0;
// Bounds the number of objects that one table needs.
constexpr size_t kMaxChainLength = 200;

// A dump that ends between two records is well-formed, so only its size shows that it is cut off.
constexpr uint32_t kMaxLostRoutePercent = 10;
constexpr uint32_t kMaxUncheckedLostRouteCount = 1000;

StoredObject make_route_object(uint32_t sequence, std::string content) {
  const uint64_t hash = XXH3_64bits(content.data(), content.size());
  return {{kPermanentEpoch, ObjectKind::kRouteTable, 0, hash, sequence},
          SharedBytes(std::move(content))};
}

void check_route_counts(const RouteCatalog& catalog, const pb::RouteCatalogEntry& entry) {
  const auto next = catalog.get_tables().upper_bound(entry.time_us());
  if (next == catalog.get_tables().begin()) return;
  const pb::RouteCatalogEntry& former = *std::prev(next)->second;
  for (const auto& [ip_version, former_count, count] :
       {std::tuple(4, former.ipv4_route_count(), entry.ipv4_route_count()),
        std::tuple(6, former.ipv6_route_count(), entry.ipv6_route_count())}) {
    const uint32_t max_lost_count =
        std::max(former_count * kMaxLostRoutePercent / 100, kMaxUncheckedLostRouteCount);
    if (count + max_lost_count < former_count) {
      throw InputError(
          "the dump has {} IPv{} routes, but the table of {} has {}, so it may be incomplete; pass "
          "--allow-shrink (allow_shrink in the API) if it is not",
          count, ip_version, format_time(former.time_us()), former_count);
    }
  }
}

}  // namespace

std::shared_ptr<const RouteCatalog> RouteStore::read_catalog() {
  const std::vector<EpochDigest> digests =
      store_.read_quorum_digests(kPermanentEpoch, kPermanentEpoch);
  const uint64_t digest = digests.empty() ? 0 : digests[0].digest;
  std::unique_lock lock(catalog_mutex_);
  if (digest == partition_digest_) return catalog_;
  lock.unlock();
  const std::vector<StoredObject> objects = store_.read_matching_objects(
      kPermanentEpoch, ObjectKind::kRouteTable,
      [](const ObjectId& id) { return id.sequence != kContentSequence; });
  std::vector<pb::RouteCatalogEntry> entries;
  for (const StoredObject& object : objects) {
    entries.push_back(parse_proto<pb::RouteCatalogEntry>(object.content.view()));
  }
  // A failed write can appear after a confirmed one with its sequence number, and must precede it.
  // With equal times, the object id decides on every replica.
  std::ranges::stable_sort(entries, {}, [](const pb::RouteCatalogEntry& entry) {
    return std::pair(entry.sequence(), entry.import_time_us());
  });
  const auto catalog = std::make_shared<const RouteCatalog>(std::move(entries));
  lock.lock();
  partition_digest_ = digest;
  return catalog_ = catalog;
}

std::vector<SharedBytes> RouteStore::read_contents(std::span<const uint64_t> content_hashes) {
  const std::vector<StoredObject> objects = store_.read_matching_objects(
      kPermanentEpoch, ObjectKind::kRouteTable, [&](const ObjectId& id) {
        return id.sequence == kContentSequence &&
               std::ranges::count(content_hashes, id.incarnation) > 0;
      });
  std::vector<SharedBytes> contents;
  for (const uint64_t hash : content_hashes) {
    const auto object = std::ranges::find(
        objects, hash, [](const StoredObject& item) { return item.id.incarnation; });
    if (object == objects.end()) {
      throw UnavailableError("the route table content with hash {:016x} is missing", hash);
    }
    contents.push_back(object->content);
  }
  return contents;
}

pb::RouteCatalogEntry RouteStore::import_table(const RouteImport& import, int64_t now_us,
                                               const std::function<void()>& check_client) {
  const std::lock_guard lock(write_mutex_);
  const RouteTable table = decode_route_table(import.table);
  if (table.routes.size() > max_route_count_) {
    throw InputError(
        "the table has {} routes, and this collector's limit is {}: a million per GiB of memory, "
        "and at most {}",
        table.routes.size(), max_route_count_, kMaxRouteCount);
  }
  if (table.routes.empty() ||
      std::ranges::count(table.routes, kWithdrawnPath, &Route::path_index) > 0) {
    throw InputError("a route table needs at least one route, and no withdrawals");
  }
  pb::RouteCatalogEntry entry;
  entry.set_time_us(import.time_us);
  entry.set_max_age_us(import.max_age_us);
  entry.set_table_hash(XXH3_64bits(import.table.data(), import.table.size()));
  entry.set_ipv4_route_count(table.count_routes(4));
  entry.set_ipv6_route_count(table.count_routes(6));
  const auto catalog = read_catalog();
  if (const auto same_time = catalog->get_tables().find(import.time_us);
      same_time != catalog->get_tables().end() &&
      same_time->second->table_hash() == entry.table_hash() &&
      same_time->second->max_age_us() == entry.max_age_us()) {
    return *same_time->second;
  }
  if (!import.allows_shrinking) check_route_counts(*catalog, entry);
  if (catalog->list_chain(entry.table_hash()).empty()) {
    write_content(*catalog, table, std::string(import.table), entry);
  }
  check_client();
  append_entry(*catalog, now_us, entry);
  return entry;
}

// A chain of changes ends once it is larger than a whole table, so a reader decodes at most twice a
// table's size, and the whole tables take no more space than the changes do.
void RouteStore::write_content(const RouteCatalog& catalog, const RouteTable& table,
                               std::string encoded, pb::RouteCatalogEntry& entry) {
  const auto& entries = catalog.get_entries();
  const auto parent = std::find_if(entries.rbegin(), entries.rend(),
                                   [](const auto& item) { return item.content_bytes() > 0; });
  const auto chain = catalog.list_chain(parent == entries.rend() ? 0 : parent->table_hash());
  if (!chain.empty() && chain.size() < kMaxChainLength) {
    std::vector<uint64_t> content_hashes;
    size_t change_bytes = 0;
    for (const pb::RouteCatalogEntry* link : chain) {
      content_hashes.push_back(link->content_hash());
      change_bytes += link->parent_hash() == 0 ? 0 : link->content_bytes();
    }
    RouteTable former;
    size_t chain_route_count = 0;
    for (const SharedBytes& content : read_contents(content_hashes)) {
      const RouteTable step = decode_route_table(content.view());
      chain_route_count += step.routes.size();
      apply_route_changes(step, former);
    }
    const RouteTable change_table = compute_route_changes(former, table);
    std::string changes = encode_route_table(change_table);
    if (change_bytes + changes.size() < encoded.size() &&
        chain_route_count + change_table.routes.size() <= 2 * max_route_count_) {
      encoded = std::move(changes);
      entry.set_parent_hash(parent->table_hash());
    }
  }
  const StoredObject content = make_route_object(kContentSequence, std::move(encoded));
  store_.write_quorum(content);
  entry.set_content_hash(content.id.incarnation);
  entry.set_content_bytes(content.content.size());
}

void RouteStore::remove_table(int64_t time_us, int64_t now_us,
                              const std::function<void()>& check_client) {
  const std::lock_guard lock(write_mutex_);
  const auto catalog = read_catalog();
  // A client that has lost the answer repeats its request.
  if (std::ranges::count(catalog->get_entries(), time_us, &pb::RouteCatalogEntry::time_us) == 0) {
    throw InputError("no route table has the time {}; see `flowstitch routes list`",
                     format_time(time_us));
  }
  if (!catalog->get_tables().contains(time_us)) return;
  pb::RouteCatalogEntry entry;
  entry.set_time_us(time_us);
  entry.set_is_removal(true);
  check_client();
  append_entry(*catalog, now_us, entry);
}

void RouteStore::append_entry(const RouteCatalog& catalog, int64_t now_us,
                              pb::RouteCatalogEntry& entry) {
  entry.set_format_version(kRouteFormatVersion);
  entry.set_import_time_us(now_us);
  entry.set_sequence(catalog.get_last_sequence() + 1);
  store_.write_quorum(make_route_object(entry.sequence(), entry.SerializeAsString()));
}

}  // namespace flowstitch::collector
