#include "collector/billing/account_table.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "collector/billing/registration_checks.h"
#include "collector/billing/statement.h"

namespace flowstitch::collector {
namespace {

constexpr int kTimeCount = 10;

// Prefixes of up to 5 bits, so that the first octet decides a match.
void add_random_assignments(int count, std::mt19937& random, pb::Registration& registration) {
  for (int index = 0; index < count; ++index) {
    pb::CustomerAssignment& assignment = *registration.add_prefix_assignments();
    const unsigned length = random() % 6;
    assignment.set_resource(
        fmt::format("{}.0.0.0/{}", random() & (0xFF00U >> length) & 0xFF, length));
    assignment.set_customer(std::string(random() % 5, 'c'));
    assignment.set_from_us(static_cast<int64_t>(random() % (kTimeCount / 2)));
    assignment.set_to_us(assignment.from_us() + 1 +
                         static_cast<int64_t>(random() % (kTimeCount / 2)));
  }
}

// By customer with a prefix in force: the first octets that it matches. By linear search.
std::map<std::string, std::vector<uint64_t>> list_octets(const pb::Registration& registration,
                                                         int64_t time_us) {
  std::map<ResourceId, std::string> owners;
  for (const pb::CustomerAssignment& row : registration.prefix_assignments()) {
    if (row.from_us() > time_us || row.to_us() <= time_us) continue;
    owners[make_resource_id(Basis::kPrefix, row)] = row.customer();
  }
  std::erase_if(owners, [](const auto& entry) { return entry.second.empty(); });
  std::map<std::string, std::vector<uint64_t>> octets;
  for (const auto& [id, customer] : owners) octets.try_emplace(customer);
  for (uint64_t octet = 0; octet < 256; octet += 8) {
    const auto longest = std::find_if(owners.rbegin(), owners.rend(), [&](const auto& entry) {
      return entry.first.range.first.high >> 56 <= octet &&
             octet <= entry.first.range.last.high >> 56;
    });
    if (longest != owners.rend()) octets[longest->second].push_back(octet);
  }
  return octets;
}

TEST(AccountTableTest, MatchesLinearSearchAndHasOneKeyPerAddressSet) {
  std::mt19937 random(7);
  using AddressSet = std::pair<std::string, std::vector<uint64_t>>;
  std::map<AddressSet, uint64_t> keys;
  std::map<uint64_t, AddressSet> address_sets;
  for (int trial = 0; trial < 300; ++trial) {
    pb::Registration registration;
    add_random_assignments(16, random, registration);
    const Registry registry(SharedBytes(registration.SerializeAsString()));
    AccountTable table(registry);
    table.set_time(static_cast<int64_t>(random() % kTimeCount));
    const int64_t time_us = trial % kTimeCount;
    table.set_time(time_us);
    auto expected = list_octets(registration, time_us);
    for (AccountId account = 0; account < registry.get_accounts().size(); ++account) {
      AddressSet set{registry.get_accounts()[account].customer, {}};
      for (uint64_t octet = 0; octet < 256; octet += 8) {
        const AccountId owner = table.find_account({4, octet << 56});
        ASSERT_EQ(table.find_account({4, (octet << 24 | 0x07FFFFFF) << 32}), owner);
        if (owner == account) set.second.push_back(octet);
      }
      ASSERT_EQ(table.has_resources(account), expected.contains(set.first));
      ASSERT_EQ(set.second, expected[set.first]);
      ASSERT_EQ(keys.emplace(set, table.get_key(account)).first->second, table.get_key(account));
      ASSERT_EQ(address_sets.emplace(table.get_key(account), set).first->second, set);
    }
  }
}

TEST(AccountTableTest, FindsTheSameFirstChangeAsLinearSearch) {
  std::mt19937 random(8);
  for (int trial = 0; trial < 100; ++trial) {
    pb::Registration before;
    add_random_assignments(6, random, before);
    pb::Registration after = before;
    add_random_assignments(1, random, after);
    int64_t expected_us = -1;
    for (int64_t time_us = kTimeCount; time_us >= 1; --time_us) {
      if (!std::ranges::includes(list_octets(after, time_us), list_octets(before, time_us))) {
        expected_us = time_us;
      }
    }
    const auto change = find_first_change(Registry(SharedBytes(before.SerializeAsString())),
                                          Registry(SharedBytes(after.SerializeAsString())), 1);
    ASSERT_EQ(change ? change->time_us : -1, expected_us) << trial;
  }
}

TEST(PercentileTest, DiscardsTheLargestFivePercentRoundedDown) {
  for (const auto& [count, expected] : {std::pair{1, 0}, {19, 18}, {20, 18}, {8640, 8207}}) {
    std::vector<uint64_t> rates(count);
    std::iota(rates.begin(), rates.end(), 0);
    std::ranges::shuffle(rates, std::mt19937(1));
    for (const int max_count : {count, 3 * count}) {
      PercentileTracker tracker(max_count);
      for (const uint64_t rate : rates) tracker.add_rate(rate);
      EXPECT_EQ(tracker.compute_95th_percentile(), expected);
    }
  }
}

}  // namespace
}  // namespace flowstitch::collector
