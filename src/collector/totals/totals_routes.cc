#include "collector/totals/totals_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "collector/api/table_writer.h"
#include "collector/capacity/capacity_routes.h"
#include "collector/totals/series_keys.h"
#include "collector/totals/series_rows.h"
#include "common/formats/text.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kShardSeriesPath = "/v1/shard/series";
constexpr const char* kOtherSeriesName = "*";
// Without `limit`, a result has as many series as fit in these two bounds.
constexpr uint64_t kDefaultTotalsRowCount = 100'000;
constexpr uint64_t kCellsPerShardRequest = 10'600'000;
constexpr uint64_t kMaxTotalsRowCount = 1'000'000;
constexpr uint64_t kMaxEpochStepCount = 4096;
constexpr size_t kMaxKeysPerShardRequest = 50'000;
// A series can be large in the sum without being among a shard's first.
constexpr size_t kExtraRankedCount = 1024;

SeriesTable parse_series_table(const ApiRequest& request) {
  const std::string kind = request.get_text("kind").value_or("matrix");
  std::vector<std::string_view> names;
  for (size_t index = 0; index < kSeriesTableCount; ++index) {
    const auto table = static_cast<SeriesTable>(index);
    if (names.emplace_back(get_series_kind(table).name) == kind) return table;
  }
  throw InputError("kind {} must be one of {}", quote_text(kind), fmt::join(names, ", "));
}

// Returns 0 for the whole period.
int64_t parse_totals_interval(const ApiRequest& request, const Timing& timing, int64_t step_us) {
  const std::string text = request.get_text("interval").value_or("all");
  if (text == "all") return 0;
  const int64_t interval_us = try_parse_duration_us(text).value_or(0);
  if (interval_us < timing.epoch_us ||
      (interval_us % step_us != 0 && interval_us % timing.epoch_us != 0)) {
    throw InputError(
        "interval {} must be all, or a duration such as 5m, 1h or 7d that is a multiple of 5m or "
        "of "
        "the epoch of {} s",
        quote_text(text), convert_to_seconds(timing.epoch_us));
  }
  return interval_us;
}

SeriesQuery parse_series_query(const ApiContext& context, const ApiRequest& request) {
  const Timing& timing = context.deployment.timing;
  const int64_t now_us = context.get_time_us();
  EpochRange range =
      parse_epoch_range(request, timing, now_us, kDefaultCapacityEpochCount * timing.epoch_us);
  range.last = std::min(range.last, timing.get_epoch(now_us) - 1);
  return {parse_series_table(request), range, false, request.cancellation};
}

bool has_all_values(const std::vector<Json>& values, const std::vector<std::string>& terms) {
  return !values.empty() && std::ranges::all_of(terms, [&](const std::string& term) {
    return std::ranges::any_of(values, [&](const Json& value) {
      return (value.is_string() ? value.get<std::string>() : value.dump()) == term;
    });
  });
}

// With `limit`, it ranks the series. Otherwise it reads those of the body.
pb::TotalsList answer_shard_request(const ApiContext& context, const SeriesReader& reader,
                                    const ApiRequest& request) {
  SeriesQuery query = parse_series_query(context, request);
  query.is_by_epoch = request.get_flag("by_epoch");
  if (query.range.get_epoch_count() == 0) {
    throw UnavailableError("epoch {} has not ended on this shard; retry", query.range.first);
  }
  if (query.is_by_epoch && query.range.get_epoch_count() > kMaxEpochStepCount) {
    throw InputError(
        "an interval that is no multiple of 5m allows {} epochs, but the period has {}; use 5m or "
        "a "
        "shorter period",
        kMaxEpochStepCount, query.range.get_epoch_count());
  }
  if (const auto count = request.get_integer("limit", 1, INT64_MAX)) {
    const std::vector<std::string> terms = request.get_list("match");
    return reader.rank_series(query, *count, [&](const std::string& key) {
      return has_all_values(describe_series(context.deployment, query.table, key), terms);
    });
  }
  const auto message = parse_proto<pb::SeriesKeys>(request.body);
  return reader.read_series(query, std::vector(message.keys().begin(), message.keys().end()));
}

Json convert_count(__uint128_t count) {
  return count <= UINT64_MAX ? Json(static_cast<uint64_t>(count))
                             : Json(static_cast<double>(count));
}

class TotalsRequest {
 public:
  TotalsRequest(const ApiContext& context, const SeriesReader& reader, const ApiRequest& request)
      : context_(context),
        timing_(context.deployment.timing),
        reader_(reader),
        format_(parse_table_format(request)),
        terms_(request.get_list("match")),
        limit_(request.get_integer("limit", 1, INT32_MAX)),
        query_(parse_series_query(context, request)),
        interval_us_(parse_totals_interval(request, timing_, reader.get_step_us())) {
    query_.is_by_epoch = interval_us_ % reader.get_step_us() != 0;
    step_us_ = query_.is_by_epoch ? timing_.epoch_us : reader.get_step_us();
    if (query_.range.get_epoch_count() == 0) throw InputError("no epoch of the period has ended");
    query_.range = {
        std::max(get_step_epochs(timing_, step_us_, query_.range.first).first, kFirstTimedEpoch),
        std::min(get_step_epochs(timing_, step_us_, query_.range.last).last,
                 timing_.get_epoch(context.get_time_us()) - 1)};
  }

  ApiResponse compute_response() {
    std::vector<std::string> keys = rank_keys();
    const uint64_t interval_count = count_steps(interval_us_);
    const uint64_t chunk_size = std::clamp<uint64_t>(kCellsPerShardRequest / count_steps(step_us_),
                                                     1, kMaxKeysPerShardRequest);
    const size_t count = limit_.value_or(
        std::clamp<uint64_t>(kDefaultTotalsRowCount / interval_count, 1, chunk_size));
    keys.resize(std::min(keys.size(), count));
    if (interval_count * std::max<size_t>(keys.size(), 1) > kMaxTotalsRowCount) {
      throw InputError(
          "{} series of {} intervals exceed {} rows; use a longer interval or a lower limit",
          keys.size(), interval_count, kMaxTotalsRowCount);
    }
    // The sum is read first, so that the remainder is not too high if records arrive meanwhile.
    keys.insert(keys.begin(), "");
    std::vector<std::vector<SeriesRow>> rows(keys.size());
    // In this order, each request reads a contiguous part of the day files.
    std::vector<size_t> order(keys.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(std::span(order).subspan(1), {},
                      [&](size_t index) { return make_block_key(query_.table, keys[index]); });
    for (size_t first = 0; first < keys.size(); first += chunk_size + 1) {
      const size_t size = std::min<size_t>(chunk_size + 1, keys.size() - first);
      compute_rows(keys, std::span(order).subspan(first, size), rows);
    }
    ApiResponse response = write_rows(keys, rows);
    response.headers = make_period_headers(query_.range, timing_);
    return response;
  }

 private:
  uint64_t count_steps(int64_t length_us) const {
    if (length_us == 0) return 1;
    return timing_.get_start_us(query_.range.last) / length_us -
           timing_.get_start_us(query_.range.first) / length_us + 1;
  }

  std::vector<pb::TotalsList> call_shards(ApiRequest request) const {
    request.method = "POST";
    request.path = kShardSeriesPath;
    request.cancellation = query_.cancellation;
    request.parameters.emplace("kind", get_series_kind(query_.table).name);
    request.parameters.emplace("by_epoch", query_.is_by_epoch ? "true" : "false");
    set_epoch_range(request, query_.range);
    std::vector<pb::TotalsList> answers(is_on_every_shard(query_.table)
                                            ? context_.deployment.get_shard_count(query_.range.last)
                                            : 1);
    run_tasks(answers.size(), {answers.size()}, [&](size_t shard, size_t /*thread_index*/) {
      answers[shard] = shard == context_.get_local_shard()
                           ? answer_shard_request(context_, reader_, request)
                           : parse_proto<pb::TotalsList>(context_.fetch_from_shard(shard, request));
    });
    return answers;
  }

  // Largest first. Also removes the time before the deployment began from the range.
  std::vector<std::string> rank_keys() {
    ApiRequest request;
    request.parameters.emplace(
        "limit", std::to_string(limit_.value_or(kMaxKeysPerShardRequest) + kExtraRankedCount));
    for (const std::string& term : terms_) request.parameters.emplace("match", term);
    std::map<std::string, std::pair<double, double>> sizes;
    Epoch first_epoch = INT64_MAX;
    for (const pb::TotalsList& answer : call_shards(request)) {
      first_epoch = std::min(first_epoch, answer.first_epoch());
      for (const pb::RankedSeries& series : answer.ranking()) {
        sizes[series.key()].first += series.bytes();
        sizes[series.key()].second += series.flow_count();
      }
    }
    if (first_epoch > query_.range.last) {
      throw InputError("no epoch from {} to {} has totals; select another period",
                       format_time(timing_.get_start_us(query_.range.first)),
                       format_time(timing_.get_end_us(query_.range.last)));
    }
    query_.range.first = std::max(query_.range.first, first_epoch);
    std::vector<std::string> keys;
    for (const auto& [key, size] : sizes) {
      if (!describe_series(context_.deployment, query_.table, key).empty()) keys.push_back(key);
    }
    std::ranges::stable_sort(keys, std::greater(),
                             [&](const std::string& key) { return sizes[key]; });
    return keys;
  }

  // Fills the elements `indexes` of `rows`.
  void compute_rows(std::span<const std::string> keys, std::span<const size_t> indexes,
                    std::span<std::vector<SeriesRow>> rows) {
    std::set<std::string> needed_keys = {""};
    for (const size_t index : indexes)
      needed_keys.insert({keys[index], get_completeness_key(query_.table, keys[index])});
    pb::SeriesKeys message;
    message.mutable_keys()->Add(needed_keys.begin(), needed_keys.end());
    const SeriesRows series(context_.deployment, query_, step_us_, interval_us_,
                            call_shards({.body = message.SerializeAsString()}));
    run_tasks(indexes.size(), reader_.get_threads(), [&](size_t task, size_t /*thread_index*/) {
      rows[indexes[task]] = series.compute_rows(keys[indexes[task]]);
    });
    intervals_ = series.get_intervals();
  }

  std::vector<std::string> list_columns() const {
    std::vector<std::string> columns = get_series_kind(query_.table).key_columns;
    columns.insert(columns.begin(), "start");
    if (query_.table >= kPairSeries) columns.emplace_back("flows");
    columns.insert(columns.end(), {"packets", "bytes", "mean_bps", "p95_bps", "peak_bps",
                                   "peak_start", "epoch_count", "incomplete_epoch_count"});
    if (query_.table == kPairSeries) columns.insert(columns.end(), {"is_estimate", "sample_count"});
    if (query_.table > kPairSeries)
      columns.insert(columns.end(), {"min_coverage", "expected_coverage"});
    return columns;
  }

  // Only a listed series has a percentile and a peak.
  void append_values(const Interval& interval, const SeriesRow& row, bool is_listed,
                     std::vector<Json>& values) const {
    const uint64_t stored_count = interval.stored_epoch_count;
    if (query_.table == kPairSeries) {
      const double mean = static_cast<double>(row.flow_count) /
                          static_cast<double>(std::max<uint64_t>(stored_count, 1));
      values.emplace_back(std::round(mean * 1000) / 1000);
    }
    if (query_.table > kPairSeries) values.emplace_back(row.flow_count);
    const bool has_rates = is_listed && stored_count > 0;
    values.insert(values.end(),
                  {row.packets, convert_count(row.bytes),
                   stored_count > 0 ? Json(compute_bps(row.bytes, stored_count, timing_)) : Json(),
                   has_rates ? Json(row.p95_bps) : Json(), has_rates ? Json(row.peak_bps) : Json(),
                   has_rates && row.peak_bps > 0 ? Json(format_time(row.peak_start_us)) : Json(),
                   interval.epoch_count, row.incomplete_count});
    if (query_.table == kPairSeries) values.insert(values.end(), {true, row.sample_count});
    if (query_.table > kPairSeries) {
      values.insert(
          values.end(),
          {interval.min_coverage,
           std::floor(interval.expected_coverage * kPartsPerMillion + 0.001) / kPartsPerMillion});
    }
  }

  // The first of `keys` is the sum.
  ApiResponse write_rows(std::span<const std::string> keys,
                         std::span<const std::vector<SeriesRow>> rows) const {
    std::vector<std::vector<Json>> names;
    for (const std::string& key : keys)
      names.push_back(describe_series(context_.deployment, query_.table, key));
    names[0].assign(get_series_kind(query_.table).key_columns.size(), kOtherSeriesName);
    TableWriter writer(list_columns(), format_);
    std::vector<Json> values;
    for (size_t index = 0; index < intervals_.size(); ++index) {
      const Interval& interval = intervals_[index];
      if (interval.epoch_count == 0) continue;
      const Json start = format_time(interval.start_us);
      const auto write_row = [&](size_t series, const SeriesRow& row) {
        values.assign(1, start);
        values.insert(values.end(), names[series].begin(), names[series].end());
        append_values(interval, row, series > 0, values);
        writer.add_row(values);
      };
      SeriesRow rest = rows[0][index];
      rest.incomplete_count = interval.epoch_count;
      for (size_t series = 1; series < rows.size(); ++series) {
        const SeriesRow& row = rows[series][index];
        write_row(series, row);
        rest.bytes -= std::min(rest.bytes, row.bytes);
        for (const auto member :
             {&SeriesRow::packets, &SeriesRow::flow_count, &SeriesRow::sample_count}) {
          rest.*member -= std::min(rest.*member, row.*member);
        }
      }
      if (terms_.empty() && (rest.bytes > 0 || rest.flow_count > 0)) write_row(0, rest);
    }
    return writer.take_response();
  }

  const ApiContext& context_;
  const Timing timing_;
  const SeriesReader& reader_;
  const TableFormat format_;
  const std::vector<std::string> terms_;
  const std::optional<int64_t> limit_;
  SeriesQuery query_;
  const int64_t interval_us_;
  int64_t step_us_ = 0;
  std::vector<Interval> intervals_;
};

}  // namespace

ApiRoutes make_totals_routes(const ApiContext& context, const SeriesReader& reader) {
  const auto list_parameters = [](const ApiParameter& parameter) {
    return add_time_range_parameters(
        {{"kind",
          "matrix (default), links, ports, protocols, src_ports, dst_ports, src_prefixes or "
          "dst_prefixes"},
         {"limit", "Only the largest series", "integer"},
         {"match", "Only the series that have this router, port, direction, protocol or prefix",
          "array"},
         parameter});
  };
  return {add_table_formats(
              {.method = "GET",
               .path = "/v1/totals",
               .summary = "Long-term totals as time series, with peaks and 95th percentiles",
               .parameters = list_parameters(
                   {"interval", "The length of a row, such as 5m, 1h or 7d. Default: all"}),
               .handle =
                   [&](const ApiRequest& request) {
                     return TotalsRequest(context, reader, request).compute_response();
                   },
               .response_description =
                   "A row for each interval and series, in time order and then largest first",
               .is_bulk = true}),
          {.method = "POST",
           .path = kShardSeriesPath,
           .summary = "For other shards: this shard's largest series, or the steps of some series",
           .parameters = list_parameters({"by_epoch", "Each step is one epoch", "boolean"}),
           .handle =
               [&](const ApiRequest& request) {
                 return ApiResponse{
                     answer_shard_request(context, reader, request).SerializeAsString(),
                     "application/x-protobuf"};
               },
           .response_description = "A TotalsList message",
           .response_types = {"application/x-protobuf"},
           .body_description = "Without limit, a SeriesKeys message",
           .body_type = "application/x-protobuf",
           .is_read_only = true}};
}

}  // namespace flowstitch::collector
