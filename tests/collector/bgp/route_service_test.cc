#include "collector/bgp/route_service.h"

#include <gtest/gtest.h>

#include "tests/support/memory_object_store.h"
#include "tests/support/route_tables.h"

namespace flowstitch::collector {
namespace {

class RouteServiceTest : public testing::Test {
 protected:
  static constexpr Epoch kFirst = 30'000'000;

  pb::RouteCatalogEntry import_routes(RouteStore& store, const RouteMap& routes, Epoch epoch,
                                      Epoch max_epoch_count = 100) {
    const std::string bytes = encode_route_table(make_route_table(routes));
    return store.import_table({bytes, timing_.get_start_us(epoch),
                               static_cast<int64_t>(max_epoch_count) * timing_.epoch_us},
                              1);
  }

  // `routes` is null at a time without a table.
  void check_lookups(const RouteLookup& lookup, Epoch epoch, const RouteMap* routes) {
    for (int index = 0; index < 40; ++index) {
      const NumericAddress address = draw_routed_address(random_);
      const auto find_text = [&](Field field) -> std::string {
        uint64_t value = 0;
        lookup.find_values(field, {&address, 1}, {&epoch, 1}, &value);
        if (value == get_unknown_value(field)) return "null";
        std::string buffer;
        return is_as_field(field) ? std::to_string(value)
                                  : std::string(lookup.history->find_text(field, value, buffer));
      };
      std::vector<std::string> texts;
      std::ranges::transform(kSourceRouteFields, std::back_inserter(texts), find_text);
      std::vector<std::string> expected(texts.size(), "null");
      if (routes != nullptr) expected = {"0", "0", "(unrouted)", "(unrouted)", "(unrouted)"};
      if (const auto* route = routes ? find_longest_match(*routes, address) : nullptr) {
        const auto& [path, communities] = route->second;
        expected = {std::to_string(path.origin_as), std::to_string(path.neighbor_as),
                    route->first.format_prefix(), path.text, communities};
      }
      ASSERT_EQ(texts, expected) << "epoch " << epoch;
    }
  }

  RouteLookup load_tables(const EpochRange& range) {
    RouteLookup lookup;
    service_.load_tables(*service_.read_catalog(), range, lookup);
    return lookup;
  }

  const Timing timing_;
  std::mt19937_64 random_{1};
  MemoryObjectStore objects_;
  RouteService service_{objects_, timing_, nullptr};
  RouteStore& store_ = *service_.find_store();
};

// The imports are in no time order, replace and repeat tables, and start several chains.
TEST_F(RouteServiceTest, EachEpochHasTheRoutesOfItsTable) {
  std::map<Epoch, std::pair<RouteMap, Epoch>> tables;  // With their ends.
  std::vector<RouteMap> imported(1);
  change_routes(random_, 600, imported[0]);
  for (int round = 0; round < 80; ++round) {
    const Epoch epoch = kFirst + random_() % 120;
    if (const auto table = tables.lower_bound(epoch); table != tables.end() && round % 5 == 0) {
      store_.remove_table(timing_.get_start_us(table->first), 1);
      tables.erase(table);
    } else {
      RouteMap routes = round % 7 == 0 ? imported[random_() % imported.size()] : imported.back();
      if (round % 7 != 0) change_routes(random_, 40, routes);
      const Epoch max_epoch_count = 1 + random_() % 8;
      import_routes(store_, routes, epoch, max_epoch_count);
      tables[epoch] = {routes, epoch + max_epoch_count};
      imported.push_back(routes);
    }
    const Epoch first = kFirst + random_() % 120;
    const EpochRange range{first, first + random_() % 40};
    const RouteLookup lookup = load_tables(range);
    for (Epoch checked = range.first; checked <= range.last; checked += 1 + random_() % 4) {
      const auto next = tables.upper_bound(checked);
      const bool has_table = next != tables.begin() && checked < std::prev(next)->second.second;
      check_lookups(lookup, checked, has_table ? &std::prev(next)->second.first : nullptr);
    }
  }
  const auto is_whole = [](const auto& entry) {
    return entry.content_bytes() > 0 && entry.parent_hash() == 0;
  };
  EXPECT_GT(std::ranges::count_if(store_.read_catalog()->get_entries(), is_whole), 2);
}

// The failed import is on one replica, which returns after the confirmed import.
TEST_F(RouteServiceTest, FailedImportNeverReplacesALaterConfirmedOne) {
  for (int round = 0; round < 20; ++round) {
    std::array<MemoryObjectStore, 2> replicas;
    uint64_t confirmed_hash = 0;
    for (int64_t now_us = 1; MemoryObjectStore & replica : replicas) {
      RouteMap routes;
      change_routes(random_, 10, routes);
      const std::string table = encode_route_table(make_route_table(routes));
      confirmed_hash =
          RouteStore(replica).import_table({table, kSecondUs, kSecondUs}, now_us++).table_hash();
    }
    for (const StoredObject& object :
         replicas[0].read_quorum_objects(kPermanentEpoch, {ObjectKind::kRouteTable})) {
      replicas[1].write_quorum(object);
    }
    const auto catalog = RouteStore(replicas[1]).read_catalog();
    ASSERT_EQ(catalog->get_entries().size(), 2);
    EXPECT_EQ(catalog->get_tables().at(kSecondUs)->table_hash(), confirmed_hash);
  }
}

TEST_F(RouteServiceTest, ChangeOfADisconnectedClientIsNotSaved) {
  RouteMap routes;
  change_routes(random_, 10, routes);
  const int64_t time_us = import_routes(store_, routes, kFirst).time_us();
  const std::string revision = store_.read_catalog()->get_revision();
  const auto check_client = [] { throw UnavailableError("the client closed the connection"); };
  change_routes(random_, 10, routes);
  const std::string table = encode_route_table(make_route_table(routes));
  EXPECT_THROW(store_.import_table({table, time_us, kSecondUs}, 2, check_client), UnavailableError);
  EXPECT_THROW(store_.remove_table(time_us, 2, check_client), UnavailableError);
  EXPECT_EQ(store_.read_catalog()->get_revision(), revision);
}

TEST_F(RouteServiceTest, StoredBytesFollowTheChanges) {
  RouteMap routes;
  change_routes(random_, 5000, routes);
  const RouteMap first_routes = routes;
  const uint64_t whole_bytes = import_routes(store_, routes, kFirst).content_bytes();
  change_routes(random_, 5, routes);
  EXPECT_LT(import_routes(store_, routes, kFirst + 1).content_bytes(), whole_bytes / 10);
  EXPECT_EQ(import_routes(store_, first_routes, kFirst + 2).content_bytes(), 0);
  const std::string revision = store_.read_catalog()->get_revision();
  import_routes(store_, routes, kFirst + 1);
  EXPECT_EQ(store_.read_catalog()->get_revision(), revision);
}

TEST_F(RouteServiceTest, LittleMemoryLimitsTablesAndPeriodsButNoSingleEpoch) {
  RouteService service(objects_, timing_, nullptr, {.max_route_count = 1500});
  RouteMap routes;
  change_routes(random_, 2000, routes);
  EXPECT_THROW(import_routes(*service.find_store(), routes, kFirst), InputError);
  while (routes.size() > 700) routes.erase(routes.begin());
  RouteLookup lookup;
  for (Epoch epoch = kFirst; epoch < kFirst + 20; ++epoch) {
    for (auto& [prefix, texts] : routes) {
      if (random_() % 8 == 0) texts = draw_route_texts(random_);
    }
    import_routes(*service.find_store(), routes, epoch);
    service.load_tables(*service.read_catalog(), {epoch, epoch}, lookup);
    check_lookups(lookup, epoch, &routes);
  }
  EXPECT_THROW(service.load_tables(*service.read_catalog(), {kFirst, kFirst + 19}, lookup),
               InputError);
}

TEST_F(RouteServiceTest, AShardUsesTheCatalogOfItsCaller) {
  RouteMap routes;
  change_routes(random_, 100, routes);
  import_routes(store_, routes, kFirst);
  const std::string revision = store_.read_catalog()->get_revision();
  store_.remove_table(timing_.get_start_us(kFirst), 1);
  EXPECT_EQ(service_.read_catalog(revision)->get_tables().size(), 1);
  EXPECT_EQ(service_.read_catalog()->get_tables().size(), 0);
  EXPECT_EQ(service_.read_catalog(revision)->get_tables().size(), 1);
}

// Two replicas that import at once choose one parent and one sequence number.
TEST_F(RouteServiceTest, ConcurrentImportsBothApply) {
  std::vector<RouteMap> tables(1);
  change_routes(random_, 1000, tables[0]);
  MemoryObjectStore other_objects;
  RouteStore other_store(other_objects);
  for (RouteStore* store : {&store_, &other_store}) {
    import_routes(*store, tables[0], kFirst);
    change_routes(random_, 30, tables.emplace_back(RouteMap(tables[0])));
    EXPECT_NE(import_routes(*store, tables.back(), kFirst + tables.size() - 1).parent_hash(), 0);
  }
  const std::string partial_revision = other_store.read_catalog()->get_revision();
  const auto snapshot = other_objects.read_local(kPermanentEpoch);
  for (const StoredObject& object : snapshot->objects) objects_.write_quorum(object);
  const RouteLookup lookup = load_tables({kFirst, kFirst + 2});
  for (size_t index = 0; index < tables.size(); ++index)
    check_lookups(lookup, kFirst + index, &tables[index]);
  EXPECT_THROW(service_.read_catalog(partial_revision), UnavailableError);
}

}  // namespace
}  // namespace flowstitch::collector
