#include "common/api/time_range.h"

#include <gtest/gtest.h>

#include "common/base/error.h"
#include "common/protocol/object.h"

namespace flowstitch {
namespace {

constexpr Timing kTiming;
constexpr Epoch kOpenEpoch = 30'000'000;  // Starts at 2027-01-15T08:00:00Z.
constexpr int64_t kNowUs = 1'800'000'030 * kSecondUs;

EpochRange parse_range(const std::multimap<std::string, std::string>& parameters) {
  return parse_epoch_range({.parameters = parameters}, kTiming, kNowUs, 2 * kTiming.epoch_us);
}

TEST(TimeRangeTest, ParsesEveryNotationOfOneInstant) {
  for (const char* text :
       {"2027-01-15T08:00:00Z", "2027-01-15 08:00", "2027-01-15T08:00Z",
        "2027-01-15T09:30:00.000+01:30", "2027-01-15T09:00 01:00", "1800000000", "30s", "-0.5m",
        "2027-01-15 08:00:00 UTC", "2027-01-15 09:00:00 +0100", "202701150800", "20270115080000",
        "20270115T080000Z", "2027/01/15 8:00", "1/15/2027 8:00 AM", "15 Jan 2027 08:00 gmt"}) {
    EXPECT_EQ(parse_time_us(text, kNowUs), kTiming.get_start_us(kOpenEpoch)) << text;
  }
}

TEST(TimeRangeTest, ParsesEveryUnambiguousNotationOfOneDate) {
  for (const char* text :
       {"2027-01-15", "20270115", "2027/01/15", "2027.1.15", "15 Jan 2027", "15-Jan-2027",
        "January 15, 2027", "15.01.2027", "15/01/2027", "01/15/2027", "2027-01-15 UTC"}) {
    EXPECT_EQ(format_time(parse_time_us(text, kNowUs)), "2027-01-15T00:00:00Z") << text;
  }
}

TEST(TimeRangeTest, RejectsMalformedTimes) {
  for (const char* text : {"", "yesterday", "2027-02-30", "1800000000000", "-5", "nan", "1e99d",
                           "infinite-future", "5x", "10", "2027", "1430", "30000000", "20271301",
                           "01/02/2027", "15/01/27", "2027-01-15 08:00 CET", "2027-01-15 08"}) {
    EXPECT_THROW(parse_time_us(text, kNowUs), InputError) << text;
  }
}

TEST(TimeRangeTest, SelectsOverlappingEndedEpochs) {
  EXPECT_EQ(parse_range({}), (EpochRange{kOpenEpoch - 2, kOpenEpoch - 1}));
  EXPECT_EQ(parse_range({{"from", "5m"}, {"to", "now"}}),
            (EpochRange{kOpenEpoch - 5, kOpenEpoch - 1}));
  EXPECT_EQ(parse_range({{"from", "0"}, {"to", "90s"}}),
            (EpochRange{kFirstTimedEpoch, kOpenEpoch - 2}));
  EXPECT_EQ(parse_range({{"from", "10s"}}).get_epoch_count(), 0);
  EXPECT_THROW(parse_range({{"from", "1m"}, {"to", "2m"}}), InputError);
  EXPECT_THROW(parse_range({{"from", "1m"}, {"epoch", "30000000"}}), InputError);
  EXPECT_THROW(parse_range({{"from", "1m"}, {"from", "2m"}}), InputError);
}

TEST(TimeRangeTest, ForwardsARangeToAShardWithASlowerClock) {
  const EpochRange range{kOpenEpoch - 3, kOpenEpoch};
  ApiRequest request{.parameters = {{"from", "4m"}}};
  set_epoch_range(request, range);
  EXPECT_EQ(parse_range(request.parameters), range);
}

}  // namespace
}  // namespace flowstitch
