#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "common/protocol/message.h"
#include "common/protocol/state_machine.h"
#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

// Forwards to another store, and calls hooks that can suspend or fail an operation.
class InterceptedStore final : public ObjectStore {
 public:
  explicit InterceptedStore(ObjectStore& store) : store_(store) {}

  Epoch get_first_served_epoch() override { return store_.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) override {
    return store_.list_local_epochs(first, last);
  }
  EpochSnapshotPointer read_local(Epoch epoch) override { return store_.read_local(epoch); }
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override {
    auto snapshots = store_.read_retained(first, last);
    finish_read();
    return snapshots;
  }
  void write_quorum(const StoredObject& object) override { write_object(object); }
  void report_corruption(const ObjectId& id) override { store_.report_corruption(id); }
  std::string get_cache_directory(Epoch epoch) override {
    return store_.get_cache_directory(epoch);
  }

  std::function<void()> finish_read = [] {};
  std::function<void(const StoredObject&)> write_object = [this](const StoredObject& object) {
    store_.write_quorum(object);
  };

 private:
  ObjectStore& store_;
};

// Adds a second collector of shard 0, whose store operations the test controls.
class RegistryLogTest : public BillingTest {
 protected:
  static ApiRequest make_transfer(const std::string& customer, Parameters parameters = {}) {
    parameters.emplace("reinstate", "true");
    return {"POST", "/v1/customers", std::move(parameters),
            "customer,prefix,from\n" + customer + ",10.0.0.0/8,2027-01-01\n"};
  }

  static ApiRequest make_closing() {
    return {"POST",
            "/v1/billing/close",
            {{"epoch", std::to_string(kFirstEpoch)}, {"allow_incomplete", "true"}}};
  }

  void SetUp() override {
    now_us_ += kDayUs;
    send_request(make_transfer("first"));
  }

  std::string send_to_peer(const ApiRequest& request) {
    const auto route = std::ranges::find_if(peer_routes_, [&](const ApiRoute& candidate) {
      return candidate.method == request.method && candidate.path == request.path;
    });
    return route->handle(request).body;
  }

  std::string read_holder() {
    const std::string rows = read_rows("/v1/customers");
    return rows.substr(0, rows.find(','));
  }

  std::string read_billed_customer() {
    return read_columns({"customer", "is_closed"}, {{"epoch", std::to_string(kFirstEpoch)}});
  }

  // The peer crashes in the write with `write_index`. Returns the object that only it holds.
  std::optional<StoredObject> crash_peer(const ApiRequest& request, int write_index) {
    std::optional<StoredObject> unsaved_object;
    peer_store_.write_object = [&](const StoredObject& object) {
      if (write_index-- > 0) return shards_[0].store.write_quorum(object);
      unsaved_object = object;
      throw UnavailableError("the collector crashed");
    };
    try {
      send_to_peer(request);
    } catch (const UnavailableError&) {
      return unsaved_object;
    }
    return std::nullopt;
  }

  InterceptedStore peer_store_{shards_[0].store};
  ApiContext peer_context_{deployment_,
                           1,
                           peer_store_,
                           shards_[0].histories,
                           shards_[0].context.get_time_us,
                           shards_[0].context.call_shard};
  BillingService peer_{peer_context_, shards_[0], shards_[0].merges, {.nice_increment = 0}};
  ApiRoutes peer_routes_ = make_billing_routes(peer_context_, peer_);
};

TEST_F(RegistryLogTest, AppliesARequestIdOnce) {
  const ApiRequest request = make_transfer("retried", {{"request_id", "1"}});
  const std::string response = send_request(request);
  send_request(make_transfer("later"));
  EXPECT_EQ(send_to_peer(request), response);
  EXPECT_EQ(read_holder(), "later");
  expect_input_error(
      [&] {
        send_request(make_transfer("other", {{"request_id", "1"}}));
      },
      "another table");
}

TEST_F(RegistryLogTest, RefusesADelayedRequestAfterAConfirmedOneWithoutChanges) {
  send_request(make_transfer("first"));
  expect_input_error(
      [&] {
        send_to_peer(make_transfer("late", {{"expected_version", "1"}}));
      },
      "have version 2");
  EXPECT_EQ(read_holder(), "first");
  EXPECT_EQ(send_request({"GET", "/v1/customers/version"}), "{\"version\":2}\n");
}

TEST_F(RegistryLogTest, DiscardsARequestWhoseClientDisconnectedDuringAPause) {
  std::stop_source connection;
  ApiRequest request = make_transfer("abandoned");
  request.cancellation = connection.get_token();
  peer_store_.finish_read = [&] {
    if (connection.request_stop()) send_request(make_transfer("confirmed"));
  };
  EXPECT_THROW(send_to_peer(request), UnavailableError);
  EXPECT_EQ(read_holder(), "confirmed");
}

// The client's host acknowledges one probe. Then it is cut off, and the client gives up unnoticed.
TEST_F(RegistryLogTest, DiscardsARequestWithoutAVersionWhoseClientGaveUpBehindAPartition) {
  for (const uint16_t shard : {0, 1}) {
    const std::string customer = fmt::format("confirmed{}", shard);
    ApiRequest request = make_transfer("abandoned");
    request.confirm_connection = [&, is_reachable = true]() mutable {
      if (!std::exchange(is_reachable, false)) return false;
      send_request(make_transfer(customer));
      return true;
    };
    EXPECT_THROW(send_request(request, shard), UnavailableError);
    EXPECT_EQ(read_holder(), customer);
  }
}

TEST_F(RegistryLogTest, ClosesWithATransferThatWasConfirmedAfterTheBillsWereComputed) {
  bool has_transferred = false;
  peer_store_.write_object = [&](const StoredObject& object) {
    if (!std::exchange(has_transferred, true)) send_request(make_transfer("confirmed"));
    shards_[0].store.write_quorum(object);
  };
  send_to_peer(make_closing());
  EXPECT_EQ(read_billed_customer(), "confirmed,true\n");
}

TEST_F(RegistryLogTest, StoresBillsAboveTheMessageLimitInParts) {
  peer_store_.write_object = [&](const StoredObject& object) {
    EXPECT_LT(object.content.size(), kMaxMessageBytes / 2);
    shards_[0].store.write_quorum(object);
  };
  // Some parts are equal, and the last one is short.
  const std::string bills = "[" + std::string(kMaxMessageBytes, ' ') + "]";
  const EpochRange range{kFirstEpoch, kFirstEpoch};
  RegistryLog log(peer_store_, 1, peer_context_.get_time_us);
  const pb::Registration entry = log.make_closing_entry(range, bills);
  EXPECT_FALSE(shards_[0].billing.find_closed_bills(range).has_value());
  ASSERT_TRUE(log.try_append_entry(*log.read_registry(), entry));
  EXPECT_TRUE(shards_[0].billing.find_closed_bills(range) == bills);
}

TEST_F(RegistryLogTest, CompletesAnInterruptedClosingInTheBackground) {
  constexpr int kLastWriteIndex = 4;
  ASSERT_TRUE(crash_peer(make_closing(), kLastWriteIndex).has_value());
  EXPECT_EQ(read_billed_customer(), "first,false\n");
  shards_[0].billing.make_totals_step().run_task({});
  EXPECT_EQ(read_billed_customer(), "first,true\n");
}

// The parameter is the index of the write in which the peer crashes.
class RegistryCrashTest : public RegistryLogTest, public testing::WithParamInterface<int> {};

TEST_P(RegistryCrashTest, AFailedRegistrationNeverOverridesAConfirmedOne) {
  // Object ids are hashes, so several names are needed for both orders to occur.
  for (int index = 0; index < 8; ++index) {
    const auto object = crash_peer(make_transfer(fmt::format("failed{}", index)), GetParam());
    const std::string customer = fmt::format("confirmed{}", index);
    send_request(make_transfer(customer));
    if (object) shards_[0].store.write_quorum(*object);
    EXPECT_EQ(read_holder(), customer);
  }
}

TEST_P(RegistryCrashTest, AFailedClosingNeverReplacesConfirmedBills) {
  const auto object = crash_peer(make_closing(), GetParam());
  std::string expected = "confirmed,true\n";
  try {
    send_request(make_transfer("confirmed"));
  } catch (const InputError&) {
    expected = "first,true\n";  // The closing had been accepted.
  }
  send_request(make_closing());
  EXPECT_EQ(read_billed_customer(), expected);
  if (object) shards_[0].store.write_quorum(*object);
  EXPECT_EQ(read_billed_customer(), expected);
}

INSTANTIATE_TEST_SUITE_P(Writes, RegistryCrashTest, testing::Range(0, 5));

// Runs one task at a time, and switches between them where they call suspend_task.
class TaskInterleaver {
 public:
  void add_task(const std::function<void()>& run_task) {
    Task& task = tasks_.emplace_back();
    task.thread = std::jthread([this, &task, run_task] {
      wait_for_task(&task);
      run_task();
      task.is_finished = true;
      set_running_task(nullptr);
    });
  }

  size_t get_task_count() const { return tasks_.size(); }

  void resume_task(size_t index) {
    const auto task = std::next(tasks_.begin(), static_cast<ptrdiff_t>(index));
    set_running_task(&*task);
    wait_for_task(nullptr);
    if (task->is_finished) tasks_.erase(task);
  }

  void suspend_task() { wait_for_task(set_running_task(nullptr)); }

 private:
  struct Task {
    bool is_finished = false;
    std::jthread thread;
  };

  Task* set_running_task(Task* task) {
    const std::scoped_lock lock(mutex_);
    condition_.notify_all();
    return std::exchange(running_task_, task);
  }

  void wait_for_task(const Task* task) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return running_task_ == task; });
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  Task* running_task_ = nullptr;  // Null while the caller of resume_task runs.
  std::list<Task> tasks_;
};

// The parameter is the seed.
class RegistryHistoryTest : public RegistryCrashTest {
 protected:
  // By entry, in the order in which they apply: its customer, or "closing".
  std::vector<std::string> read_log() {
    auto objects = shards_[0].store.read_quorum_objects(kPermanentEpoch, {ObjectKind::kCustomer});
    std::ranges::stable_sort(objects, {}, [](const auto& object) { return object.id.sequence; });
    std::vector<std::string> log;
    for (const StoredObject& object : objects) {
      const auto entry = parse_proto<pb::Registration>(object.content.view());
      log.push_back(entry.prefix_assignments().empty() ? "closing"
                                                       : entry.prefix_assignments(0).customer());
    }
    return log;
  }
};

// The history is linearizable if the log only grows at its end, and has each request at most once
// and before its confirmation.
TEST_P(RegistryHistoryTest, OrdersConcurrentFailingAndDelayedRequests) {
  constexpr int kRequestCount = 16;
  constexpr int kFirstClosingIndex = 12;
  constexpr size_t kMinTaskCount = 3;
  std::mt19937 random(GetParam());
  TaskInterleaver interleaver;
  std::vector<StoredObject> delayed_objects;  // Only a crashed replica holds them.
  peer_store_.finish_read = [&] { interleaver.suspend_task(); };
  peer_store_.write_object = [&](const StoredObject& object) {
    if (random() % 8 == 0) {
      delayed_objects.push_back(object);
      throw UnavailableError("no quorum");
    }
    shards_[0].store.write_quorum(object);
    interleaver.suspend_task();
  };
  std::map<std::string, size_t> expected_indexes;
  const auto start_request = [&](int index) {
    const bool is_closing = index >= kFirstClosingIndex && index % 2 == 0;
    const std::string name = is_closing ? "closing" : fmt::format("customer{}", index);
    ApiRequest request = is_closing ? make_closing() : make_transfer(name, {{"request_id", name}});
    if (!is_closing && random() % 3 == 0) {
      expected_indexes[name] = read_log().size();
      request.parameters.emplace("expected_version", std::to_string(expected_indexes[name]));
    }
    for (size_t copy_count = 1 + random() % 2; copy_count > 0; --copy_count) {
      interleaver.add_task([this, request, name] {
        try {
          send_to_peer(request);
        } catch (const Error&) {
          return;
        }
        EXPECT_EQ(std::ranges::count(read_log(), name), 1) << name;
      });
    }
  };

  std::vector<std::string> log = read_log();
  int request_count = 0;
  size_t task_index = 0;
  while (request_count < kRequestCount || interleaver.get_task_count() > 0 ||
         !delayed_objects.empty()) {
    const size_t task_count = interleaver.get_task_count();
    if (request_count < kRequestCount && task_count < kMinTaskCount) {
      start_request(request_count++);
    } else if (!delayed_objects.empty() && (task_count == 0 || random() % 32 == 0)) {
      std::ranges::shuffle(delayed_objects, random);
      shards_[0].store.write_quorum(delayed_objects.back());
      delayed_objects.pop_back();
    } else {
      if (random() % 4 == 0) task_index = random();
      interleaver.resume_task(task_index % task_count);
    }
    const std::vector<std::string> previous_log = std::exchange(log, read_log());
    EXPECT_TRUE(std::equal(previous_log.begin(), previous_log.end(), log.begin()));
  }

  EXPECT_GT(log.size(), 2);
  EXPECT_EQ(std::set(log.begin(), log.end()).size(), log.size());
  for (size_t index = 0; index < log.size(); ++index) {
    EXPECT_EQ(expected_indexes.emplace(log[index], index).first->second, index) << log[index];
  }
  if (std::ranges::count(log, "closing") > 0) {
    EXPECT_EQ(log.back(), "closing");
    EXPECT_EQ(read_billed_customer(), read_holder() + ",true\n");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RegistryHistoryTest, testing::Range(0, 100));

}  // namespace
}  // namespace flowstitch::collector
