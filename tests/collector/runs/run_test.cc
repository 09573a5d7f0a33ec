// Compares runs with the merged batches from which they were written.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "collector/index/run_builder.h"
#include "collector/merge/merge_service.h"
#include "collector/runs/run_records.h"
#include "collector/runs/run_search.h"
#include "common/base/file.h"
#include "common/batch/batch_reader.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

std::vector<FlowRow> sort_flow_rows(std::vector<FlowRow> rows) {
  std::ranges::sort(rows, {}, [](const FlowRow& row) {
    return std::tie(row.counters.first_us, row.counters.last_us, row.counters.bytes, row.key,
                    row.epoch, row.context, row.version, row.merged_bytes);
  });
  return rows;
}

class RunTest : public testing::Test {
 protected:
  static constexpr Epoch kFirst = 30'000'000;

  NumericAddress draw_address(uint64_t ip_version) {
    const uint64_t host = random_() % 4096 >> random_() % 12;
    if (ip_version == 4) return {4, (0x0A000000 + host) << 32, 0};
    return {6, 0x20010DB8ULL << 32 | host % 16, host % 2 == 0 ? host : mix_hash(1, host)};
  }

  FlowKey draw_key() {
    const uint64_t ip_version = random_() % 4 == 0 ? 6 : 4;
    const auto draw_port = [&]() -> uint16_t {
      return std::array<uint64_t, 6>{0, 53, 443, 65535, random_(), random_()}[random_() % 6];
    };
    return NumericKey{draw_address(ip_version), draw_address(ip_version), draw_port(), draw_port(),
                      static_cast<uint8_t>(random_() % 3 == 0 ? random_() : 6)}
        .get_flow_key();
  }

  // The hop -2 is a discard or, as the previous hop, marks a translation record.
  FlowRecord draw_record(const FlowKey& key, Epoch epoch) {
    const auto draw_hop = [&] { return static_cast<RouterId>(random_() % 5 - 2); };
    FlowRecord record{key,
                      {draw_hop(), static_cast<RouterId>(random_() % 3), draw_hop()},
                      static_cast<uint8_t>(random_()),
                      static_cast<uint32_t>(random_() % 50 == 0 ? random_() : epoch % 7)};
    record.parts.resize(random_() % 8 == 0 ? 1 + random_() % kMaxPartCount : 1);
    for (RecordPart& part : record.parts) {
      part.packets = 1 + (random_() >> 24 >> random_() % 60);
      part.bytes = part.packets * 40 + random_() % (part.packets * 1460);
      part.first_us = Timing().get_start_us(epoch) - kSecondUs + random_() % (60 * kSecondUs);
      part.last_us = part.first_us + (part.packets > 1) * (random_() % kSecondUs);
      const auto ttl = static_cast<uint8_t>(60 + random_() % 4);
      part.ttl = {ttl, static_cast<uint8_t>(ttl + random_() % 2),
                  static_cast<uint8_t>(random_() % 9 / 8 * 200)};
      part.lookback_level = random_() % 3;
    }
    return record;
  }

  // Has replies, flows of several epochs, duplicates, and equal keys within a batch.
  void save_epoch(Epoch epoch, size_t record_count, uint32_t batch_count = 2) {
    for (uint32_t sequence = 0; sequence < batch_count; ++sequence) {
      std::vector<FlowRecord> records;
      while (records.size() < record_count / batch_count) {
        const bool is_repeated = !keys_.empty() && random_() % 4 == 0;
        FlowKey key =
            is_repeated ? keys_[random_() % keys_.size()] : keys_.emplace_back(draw_key());
        records.push_back(draw_record(key, epoch));
        FlowRecord copy = records.back();
        copy.context.router = (copy.context.router + 1) % 3;
        if (random_() % 8 == 0) records.push_back(copy);
        std::swap(copy.key.src_addr, copy.key.dst_addr);
        std::swap(copy.key.src_port, copy.key.dst_port);
        for (RecordPart& part : copy.parts) part.first_us = part.last_us += 700;
        if (random_() % 2 == 0) records.push_back(copy);
      }
      save_batches(store_,
                   {.epoch = epoch, .incarnation = 5, .clock_error_us = 9, .sequence = sequence},
                   records);
    }
  }

  MergedEpochPointer read_epoch(Epoch epoch) {
    return merge_service_.read_epochs(epoch, epoch).at(0);
  }

  template <typename Writer, typename Input>
  RunPointer write_run(Writer write, const Input& input, const RunWriterOptions& options = {}) {
    bytes_.clear();
    const uint64_t checksum = write(input, options, [&](std::string_view part) { bytes_ += part; });
    auto run = open_bytes(bytes_);
    EXPECT_EQ(run->get_content_checksum(), checksum);
    return run;
  }

  static RunPointer open_bytes(const std::string& bytes) {
    return std::make_shared<const collector::Run>(make_memory_run_file(SharedBytes(bytes)));
  }

  RunInput write_epoch(Epoch epoch, const RunWriterOptions& options = {}) {
    return {write_run(write_epoch_run, describe_epoch_rows(*read_epoch(epoch), {}), options),
            {epoch}};
  }

  RunPointer write_three_epochs(size_t record_count) {
    std::vector<RunInput> inputs;
    for (const Epoch epoch : kEpochs) save_epoch(epoch, record_count);
    for (const Epoch epoch : kEpochs) inputs.push_back(write_epoch(epoch));
    return write_run(merge_runs, inputs);
  }

  std::vector<FlowRow> read_batch_rows(std::span<const Epoch> epochs, RowKind kind) {
    std::vector<FlowRow> rows;
    for (const Epoch epoch : epochs)
      std::ranges::copy(read_rows(*read_epoch(epoch), kind), std::back_inserter(rows));
    return sort_flow_rows(std::move(rows));
  }

  // Also checks that each column agrees with the rows.
  static std::vector<FlowRow> search_rows(const collector::Run& run, std::span<const Epoch> epochs,
                                          const RowBounds& bounds) {
    std::vector<FlowRow> result;
    const auto add_rows = [&](RowChunk& chunk) {
      chunk.visit_blocks([&](RowSelection selection) {
        const std::span<const FlowRow> rows = chunk.read_rows(selection, {});
        result.insert(result.end(), rows.begin(), rows.end());
        ValueBlock values;
        for (const Field field : list_fields(kFlowField)) {
          if (field > Field::kLastUs || is_address_field(field)) continue;
          chunk.read_values(field, selection, values);
          for (size_t index = 0; index < rows.size(); index += 7)
            ASSERT_EQ(values[index], get_field_value(field, rows[index], {}))
                << get_field_name(field);
        }
      });
    };
    RunSearch search(bounds);
    for (const SearchTask& task : search.plan_search(run).tasks)
      search.run_task(run, epochs, task, add_rows);
    return sort_flow_rows(std::move(result));
  }

  static constexpr std::array<Epoch, 3> kEpochs = {kFirst, kFirst + 1, kFirst + 59};
  std::mt19937_64 random_{1};
  std::vector<FlowKey> keys_;
  std::string bytes_;  // Of the latest run.
  MemoryObjectStore store_;
  HistoryBuilder history_builder_{
      {}, {{"a", "b", "c"}, {{0, 1}, {1, 0}, {1, 2}, {2, 1}}}, {true, true, true}};
  MergeService merge_service_{{}, store_, history_builder_};
};

TEST_F(RunTest, FlowsAndRecordsEqualThoseOfTheBatches) {
  const RunPointer run = write_three_epochs(6000);
  for (const RowKind kind : {RowKind::kFlows, RowKind::kRecords}) {
    EXPECT_TRUE(search_rows(*run, kEpochs, {kind}) == read_batch_rows(kEpochs, kind));
    const std::array epochs = {kFirst + 1};
    EXPECT_TRUE(search_rows(*run, epochs, {kind}) == read_batch_rows(epochs, kind));
  }
  const RunEpoch& epoch = *run->find_epoch(kFirst + 1);
  EXPECT_EQ(epoch.identity, read_epoch(kFirst + 1)->get_identity());
  EXPECT_EQ(epoch.flow_count, read_epoch(kFirst + 1)->get_flow_count());
  EXPECT_LT(epoch.flow_count, epoch.record_count);
  verify_run(*run, {3});
}

TEST_F(RunTest, SearchesFindEveryMatchingRowOnce) {
  const RunPointer run = write_three_epochs(70'000);
  ASSERT_GT(run->get_stripe_count(RunOrder::kByClient), 2);
  verify_run(*run, {3});
  for (const RowKind kind : {RowKind::kFlows, RowKind::kRecords}) {
    const std::vector<FlowRow> all_rows = read_batch_rows(kEpochs, kind);
    const auto check_search = [&](const RowBounds& bounds, const auto& is_match) {
      std::vector<FlowRow> expected;
      std::ranges::copy_if(all_rows, std::back_inserter(expected), is_match);
      std::vector<FlowRow> rows = search_rows(*run, kEpochs, bounds);
      const size_t passed_count = rows.size();
      std::erase_if(rows, std::not_fn(is_match));
      EXPECT_TRUE(rows == expected);
      return passed_count;
    };
    for (int round = 0; round < 8; ++round) {
      std::map<NumericAddress, AddressRange> prefixes;
      for (int count = 1 << round; count > 0; --count) {
        const NumericAddress address = draw_address(random_() % 2 == 0 ? 4 : 6);
        const AddressRange range =
            make_prefix_range(address, get_address_bit_count(address.ip_version) - round % 2 * 3);
        if (round > 5 || (address.high >> 32 & 0xFFF) + address.low > 64)
          prefixes[range.first] = range;
      }
      RowBounds bounds{kind, std::vector<AddressRange>()};
      for (const auto& [first, range] : prefixes) bounds.addresses->push_back(range);
      check_search(bounds, [&](const FlowRow& row) {
        const NumericKey key = make_numeric_key(row.key);
        return std::ranges::any_of(
            std::array{key.source, key.destination}, [&](const NumericAddress& address) {
              const auto next = prefixes.upper_bound(address);
              return next != prefixes.begin() && address <= std::prev(next)->second.last;
            });
      });
    }
    for (const uint16_t port : {keys_[5].src_port, uint16_t{7}, uint16_t{1000}}) {
      check_search({.kind = kind, .ports = {{port}}}, [&](const FlowRow& row) {
        return row.key.src_port == port || row.key.dst_port == port;
      });
    }
    EXPECT_LT(
        check_search({.kind = kind, .min_bytes = kLargeFlowBytes},
                     [](const FlowRow& row) { return row.counters.bytes >= kLargeFlowBytes; }),
        all_rows.size() * 3 / 4);
  }
}

TEST_F(RunTest, SearchForAddressesAndAPortSkipsTheBlocksWithoutThePort) {
  std::vector<FlowRecord> records;
  for (uint64_t host = 0; host < 20'000; ++host) {
    const NumericKey key{{4, host << 32},
                         {4, (host + 20'000) << 32},
                         40'000,
                         host == 7 ? uint16_t{23} : uint16_t{443},
                         6};
    records.push_back(draw_record(key.get_flow_key(), kFirst));
  }
  save_batches(store_, {.epoch = kFirst}, records);
  const RunInput input = write_epoch(kFirst);
  const std::vector<FlowRow> rows =
      search_rows(*input.run, input.epochs,
                  {.addresses = {{{{4, 0}, {4, uint64_t{15'000} << 32}}}}, .ports = {{23}}});
  EXPECT_EQ(std::ranges::count(rows, 23, [](const FlowRow& row) { return row.key.dst_port; }), 1);
  EXPECT_LE(rows.size(), kRunBlockRowCount);
}

TEST_F(RunTest, BytesDoNotDependOnThreadsMemoryOrIntermediateRuns) {
  const RunPointer run = write_three_epochs(20'000);
  const std::string expected = bytes_;
  const RunWriterOptions options{.threads = {3}, .memory_bytes = 1 << 20};
  const RunInput second = write_epoch(kEpochs[1], options);
  const std::string second_bytes = bytes_;
  write_epoch(kEpochs[1]);
  EXPECT_TRUE(bytes_ == second_bytes);
  write_run(merge_runs, std::vector<RunInput>{second, {run, {kEpochs[0], kEpochs[2]}}}, options);
  EXPECT_TRUE(bytes_ == expected);
}

TEST_F(RunTest, RestoredBatchesHaveTheSameRecordsInTheSameRows) {
  const RunPointer run = write_three_epochs(6000);
  const std::vector<StoredObject> restored =
      restore_batches(*run, std::span(kEpochs).subspan(1), {2});
  std::vector<StoredObject> expected = store_.read_local(kEpochs[1])->objects;
  std::ranges::copy(store_.read_local(kEpochs[2])->objects, std::back_inserter(expected));
  ASSERT_EQ(restored.size(), expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    EXPECT_EQ(restored[index].id, expected[index].id);
    EXPECT_EQ(BatchReader(restored[index].content.view()).get_info(),
              BatchReader(expected[index].content.view()).get_info());
    EXPECT_TRUE(decode_batch(restored[index].content.view()) ==
                decode_batch(expected[index].content.view()));
  }
}

TEST_F(RunTest, KeysFindTheirRecordsInBatchOrder) {
  const RunPointer run = write_three_epochs(6000);
  std::map<FlowKey, std::vector<std::pair<BatchInfo, FlowRecord>>> expected, found;
  for (size_t index = 0; index < keys_.size(); index += 5) expected[keys_[index]];
  std::vector<FlowKey> keys = {make_flow_key(1)};
  for (const auto& [key, records] : expected) keys.push_back(key);
  const std::span epochs = std::span(kEpochs).first(2);
  for (const Epoch epoch : epochs) {
    const EpochSnapshotPointer snapshot = store_.read_local(epoch);
    for (const StoredObject& batch : snapshot->objects) {
      for (const FlowRecord& record : decode_batch(batch.content.view())) {
        if (expected.contains(record.key))
          expected[record.key].emplace_back(BatchReader(batch.content.view()).get_info(), record);
      }
    }
  }
  std::erase_if(expected, [](const auto& entry) { return entry.second.empty(); });
  for (const RunRecord& entry : find_records(*run, keys, epochs))
    found[entry.record.key].emplace_back(entry.batch, entry.record);
  EXPECT_GT(found.size(), 500);
  EXPECT_TRUE(found == expected);
}

TEST_F(RunTest, EpochWithoutRecordsGivesAnEmptyRun) {
  store_.write_quorum({{kFirst, ObjectKind::kBatch, 1},
                       SharedBytes(encode_batch({.epoch = kFirst, .router = 1}, {}))});
  const RunInput input = write_epoch(kFirst);
  const RunPointer run = write_run(merge_runs, std::vector{input});
  EXPECT_EQ(bytes_.size(), kRunPageSize);
  verify_run(*run);
  EXPECT_TRUE(search_rows(*run, input.epochs, {}).empty());
  EXPECT_EQ(restore_batches(*run, input.epochs).size(), 1);
}

TEST_F(RunTest, EveryDamagedPageIsFoundAndNamed) {
  write_three_epochs(500);
  for (uint64_t page = 0; page < bytes_.size() / kRunPageSize; ++page) {
    std::string damaged = bytes_;
    damaged[page * kRunPageSize + random_() % kRunPageSize] ^= 16;
    const RunFilePointer file = make_memory_run_file(SharedBytes(damaged));
    EXPECT_EQ(find_damaged_pages(*file, 0, file->get_page_count()), std::vector{page});
    try {
      verify_run(collector::Run(file));
      ADD_FAILURE() << page;
    } catch (const DamagedPageError& error) {
      EXPECT_EQ(error.page_index, page);
    }
  }
  EXPECT_THROW(open_bytes(bytes_.substr(0, bytes_.size() - kRunPageSize)), CorruptDataError);
}

// The runs have the same epochs, and differ by one late batch.
TEST_F(RunTest, APageOfAnotherRunIsDamaged) {
  write_three_epochs(500);
  const std::string other_bytes = bytes_;
  save_batches(store_, {.epoch = kFirst, .incarnation = 6}, {draw_record(draw_key(), kFirst)});
  write_run(merge_runs,
            std::vector{write_epoch(kEpochs[0]), write_epoch(kEpochs[1]), write_epoch(kEpochs[2])});
  for (uint64_t page = 0; page + 1 < other_bytes.size() / kRunPageSize; ++page) {
    std::string damaged = bytes_;
    damaged.replace(page * kRunPageSize, kRunPageSize, other_bytes, page * kRunPageSize,
                    kRunPageSize);
    const RunFilePointer file = make_memory_run_file(SharedBytes(damaged));
    EXPECT_EQ(find_damaged_pages(*file, 0, file->get_page_count()), std::vector{page});
  }
}

TEST_F(RunTest, TheNameOfASavedRunDeterminesItsSizeAndPages) {
  const RunPointer run = write_three_epochs(500);
  const RunName name{kEpochs.front(), kEpochs.back(), run->get_file().get_page_count(),
                     run->get_content_checksum()};
  const TemporaryDirectory directory;
  const std::string path = fmt::format("{}/{}", directory.get_path(), format_run_name(name));
  write_file(path, bytes_ + std::string(5000, 'x'));
  EXPECT_NO_THROW(verify_run(collector::Run(open_run_file(path))));

  write_epoch(kFirst);
  write_file(path, bytes_);
  EXPECT_EQ(find_damaged_pages(*open_run_file(path), 0, name.page_count).size(), name.page_count);
}

// Expected failure: bug 1220 of docs/known-issues.md.
TEST_F(RunTest, AScanOfOneEpochReadsOnlyItsShareOfTheRun) {
  struct CountingFile final : RunFile {
    uint64_t get_size() const override { return file->get_size(); }
    bool read_bytes(uint64_t offset, std::span<char> output) const override {
      byte_count += output.size();
      return file->read_bytes(offset, output);
    }

    RunFilePointer file;
    mutable uint64_t byte_count = 0;
  };
  write_three_epochs(20'000);
  const auto count_read_bytes = [&](std::span<const Epoch> epochs) {
    const auto counter = std::make_shared<CountingFile>();
    counter->file = make_memory_run_file(SharedBytes(bytes_));
    EXPECT_FALSE(search_rows(collector::Run(counter), epochs, {}).empty());
    return counter->byte_count;
  };
  const uint64_t epoch_bytes = count_read_bytes(std::span(kEpochs).first(1));
  const uint64_t total_bytes = count_read_bytes(kEpochs);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(epoch_bytes, total_bytes * 2 / 3), "epoch_bytes");
}

// The pages' checksums are valid, as they would be after a fault of the writer or of its memory.
TEST_F(RunTest, VerificationFindsChangedRowsInValidPages) {
  const RunPointer run = write_three_epochs(500);
  const std::string payload =
      read_payload(run->get_file(), 0, bytes_.size() / kRunPageSize * kPagePayloadSize);
  int error_count = 0;
  constexpr int kRoundCount = 150;
  for (int round = 0; round < kRoundCount; ++round) {
    const StripeEntry stripe = run->list_stripes(kRunOrders[round % kRunOrders.size()]).at(0);
    std::string changed = payload;
    changed[stripe.offset + random_() % stripe.size] ^= 1;
    std::string bytes;
    const RunSink sink = [&](std::string_view pages) { bytes += pages; };
    PageWriter(run->get_file().get_tag(), sink).append_payload(changed);
    try {
      verify_run(*open_bytes(bytes));
    } catch (const CorruptDataError&) {
      ++error_count;
      continue;
    }
    EXPECT_TRUE(search_rows(*open_bytes(bytes), kEpochs, {}) == search_rows(*run, kEpochs, {}));
  }
  EXPECT_GT(error_count, kRoundCount * 9 / 10);
}

// The record hashes do not cover which records represent flows, or what merge has added to them.
TEST_F(RunTest, VerificationFindsRowsThatDisagreeWithTheTotalsOfTheirEpoch) {
  const RunPointer run = write_three_epochs(500);
  const std::string payload =
      read_payload(run->get_file(), 0, bytes_.size() / kRunPageSize * kPagePayloadSize);
  const RunEpoch& epoch = run->get_epochs()[1];
  const size_t epoch_offset = payload.rfind({reinterpret_cast<const char*>(&epoch), sizeof epoch});
  ASSERT_NE(epoch_offset, std::string::npos);
  for (const size_t offset : {offsetof(RunEpoch, flow_count), offsetof(RunEpoch, flow_bytes)}) {
    std::string changed = payload;
    changed[epoch_offset + offset] ^= 1;
    std::string bytes;
    const RunSink sink = [&](std::string_view pages) { bytes += pages; };
    PageWriter(run->get_file().get_tag(), sink).append_payload(changed);
    const RunPointer changed_run = open_bytes(bytes);
    EXPECT_THROW(verify_run(*changed_run), CorruptDataError) << offset;
  }
}

}  // namespace
}  // namespace flowstitch::collector
