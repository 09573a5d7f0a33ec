#include "client/watch/rule_file.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/error.h"
#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

class RuleFileTest : public testing::Test {
 protected:
  RuleSet read_text(const std::string& text) {
    write_file(path_, text);
    return file_.read_rules();
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() + "/rules.toml";
  const std::string list_path_ = directory_.get_path() + "/list";
  RuleFile file_{path_};
};

TEST_F(RuleFileTest, EachErrorNamesItsLineAndCause) {
  const std::string rule = "[[rule]]\nname = 'a'\nprefixes = ['10.0.0.0/8']\n";
  const std::string hunt = "[[hunt]]\nname = 'a'\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {rule, "line 1: a rule needs min_"},
      {rule + "min_bits_per_second = '1G'", "line 4: min_bits_per_second must be a number"},
      {rule + "min_bits_per_second = 0", "line 4: min_bits_per_second must be a number from"},
      {rule + "min_bits_per_second = true", "line 4: min_bits_per_second must be a number"},
      {rule + "min_bytes_per_second = 5", "line 4: unknown key"},
      {rule + "min_bits_per_second = 1e9\n" + hunt, "line 6: another rule or hunt has this name"},
      {"[[rule]]\nname = 'a'\nprefixes = ['10.0.0/8']", "line 3: '10.0.0/8' is not"},
      {"[[rule]]\nname = 'a'\nmin_bits_per_second = 1", "line 1: a rule needs prefixes"},
      {"[[hunt]]\nfilter = 'proto tcp'", "line 1: name must be"},
      {hunt + "look_back = 60", "line 3: look_back must be a duration"},
      {hunt + "min_flows = 1.5", "line 3: min_flows must be"},
      {hunt + "prefix_list = 'src_addr'", "line 3: prefix_list needs prefix_file"},
      {hunt + "prefix_file = 'absent'", "line 3: cannot read"},
      {"# Nothing", "no [[rule]]"}};
  for (const auto& [text, expected] : cases) {
    try {
      read_text(text);
      ADD_FAILURE() << text;
    } catch (const InputError& error) {
      EXPECT_NE(std::string(error.what()).find(expected), std::string::npos) << error.what();
    }
  }
}

TEST_F(RuleFileTest, AddressBelongsToItsMostSpecificEntry) {
  write_file(list_path_,
             "net,owner\n10.1.0.0/24,c\n10.0.0.0/8,a\n10.1.0.0/16,b\n::ffff:9.0.0.1,d\n");
  const RuleSet rules = read_text("\xEF\xBB\xBF[[hunt]]\r\nname = 'a'\r\nprefix_file = 'list'\r\n");
  std::string owners;
  for (const char* address : {"10.2.0.1", "10.1.1.1", "10.1.0.0", "9.0.0.1"}) {
    owners += rules.hunts.at(0).list->find_entry(parse_address_range(address).first).text;
  }
  EXPECT_EQ(owners, "abcd");
}

TEST(SubtractRangesTest, LeavesEachAddressOnceThatNoRemovedRangeContains) {
  constexpr uint32_t kAddressCount = 16;  // The highest ones of each IP version.
  std::mt19937 random(1);
  const auto make_address = [](uint64_t ip_version, uint32_t index) {
    const __uint128_t highest = ip_version == 4 ? UINT32_MAX : ~__uint128_t{0};
    return convert_to_address(ip_version, highest - index);
  };
  const auto draw_ranges = [&] {
    std::vector<AddressRange> ranges(random() % 7);
    for (AddressRange& range : ranges) {
      const uint64_t ip_version = random() % 2 == 0 ? 4 : 6;
      const uint32_t index = random() % kAddressCount;
      range = {make_address(ip_version, index), make_address(ip_version, random() % (index + 1))};
    }
    std::ranges::sort(ranges, {}, &AddressRange::first);
    return ranges;
  };
  for (int round = 0; round < 2000; ++round) {
    const std::vector<AddressRange> ranges = draw_ranges();
    const std::vector<AddressRange> removed = draw_ranges();
    const std::vector<AddressRange> difference = subtract_ranges(ranges, removed);
    for (uint32_t index = 0; index < 2 * kAddressCount; ++index) {
      const NumericAddress address = make_address(index % 2 == 0 ? 4 : 6, index / 2);
      const auto contains_address = [&](const AddressRange& range) {
        return range.first <= address && address <= range.last;
      };
      ASSERT_EQ(std::ranges::count_if(difference, contains_address),
                std::ranges::any_of(ranges, contains_address) &&
                    std::ranges::none_of(removed, contains_address));
    }
  }
}

TEST_F(RuleFileTest, ChangeCountsOnceTheFileHasStoppedChanging) {
  EXPECT_THROW(read_text("[[hunt]]\nname = 'a'\nprefix_file = 'list'"), InputError);
  EXPECT_FALSE(file_.has_stable_change());
  EXPECT_FALSE(file_.has_stable_change());
  for (const char* content : {"", "10.0.0.1\n"}) {
    write_file(list_path_, content);
    EXPECT_FALSE(file_.has_stable_change());
  }
  EXPECT_TRUE(file_.has_stable_change());
  EXPECT_EQ(file_.read_rules().hunts.at(0).list->list_ranges().size(), 1);
  EXPECT_FALSE(file_.has_stable_change());
}

}  // namespace
}  // namespace flowstitch::client
