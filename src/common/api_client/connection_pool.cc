#include "common/api_client/connection_pool.h"

#include <algorithm>
#include <future>

#include "common/base/error.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxIdleConnectionCount = 4;  // Per collector.
// The other collectors are probed only if the preferred one has not responded after its head start.
constexpr int64_t kMinHeadStartUs = 20 * kMillisecondUs;
constexpr int64_t kMaxHeadStartUs = 250 * kMillisecondUs;
// A client that is far from its preferred collector looks for a nearer one at this interval.
constexpr int64_t kComparisonIntervalUs = kSecondUs;

}  // namespace

std::optional<ConnectionPool::Connection> ConnectionPool::take_connection(
    Failures& failures, int64_t timeout_us, const std::stop_token& cancellation) {
  std::vector<size_t> collector_indexes;
  int64_t head_start_us = kMinHeadStartUs;
  {
    const std::lock_guard lock(mutex_);
    for (size_t offset = 0; offset < collectors_.size(); ++offset) {
      const size_t index = (preferred_index_ + offset) % collectors_.size();
      if (!failures.contains(index)) collector_indexes.push_back(index);
    }
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (now_us - comparison_us_ < kComparisonIntervalUs) {
      head_start_us =
          std::clamp(handshake_durations_us_[preferred_index_], kMinHeadStartUs, kMaxHeadStartUs);
    } else {
      comparison_us_ = now_us;
    }
  }
  if (collector_indexes.empty()) return std::nullopt;
  return race_probes(collector_indexes, head_start_us, timeout_us, cancellation, failures);
}

std::optional<ConnectionPool::Connection> ConnectionPool::race_probes(
    const std::vector<size_t>& collector_indexes, int64_t head_start_us, int64_t timeout_us,
    const std::stop_token& cancellation, Failures& failures) {
  std::optional<Connection> winner;
  std::stop_source race;
  const std::stop_callback forward_cancellation(cancellation, [&] { race.request_stop(); });
  const auto probe_collector = [&](size_t index) {
    std::shared_ptr<HttpClient> client = take_idle_client(index);
    const bool is_new = !client;
    if (is_new) client = std::make_shared<HttpClient>(collectors_[index]);
    const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
    try {
      const std::stop_callback abort_probe(race.get_token(), [&] { client->abort_requests(); });
      client->probe_connection(kProbePath, timeout_us);
    } catch (const UnavailableError& error) {
      const std::lock_guard lock(mutex_);
      if (!race.stop_requested()) failures[index] = error.what();
      return;
    }
    if (!race.request_stop()) return;
    const std::lock_guard lock(mutex_);
    if (is_new) handshake_durations_us_[index] = read_clock_us(CLOCK_MONOTONIC) - start_us;
    winner = {index, std::move(client), handshake_durations_us_[index]};
  };
  std::vector<std::future<void>> probes;
  for (const size_t index : collector_indexes) {
    if (race.stop_requested()) break;
    probes.push_back(std::async(std::launch::async, probe_collector, index));
    if (probes.size() == 1) probes[0].wait_for(std::chrono::microseconds(head_start_us));
  }
  for (std::future<void>& probe : probes) probe.get();
  return winner;
}

std::shared_ptr<HttpClient> ConnectionPool::take_idle_client(size_t collector_index) {
  const std::lock_guard lock(mutex_);
  auto& clients = idle_clients_[collector_index];
  std::erase_if(clients, [](const auto& client) { return !client->has_open_connection(); });
  if (clients.empty()) return nullptr;
  std::shared_ptr<HttpClient> client = std::move(clients.back());
  clients.pop_back();
  return client;
}

void ConnectionPool::keep_connection(Connection connection, bool is_preferred) {
  const std::lock_guard lock(mutex_);
  if (is_preferred) preferred_index_ = connection.collector_index;
  auto& clients = idle_clients_[connection.collector_index];
  if (connection.client->has_open_connection() && clients.size() < kMaxIdleConnectionCount) {
    clients.push_back(std::move(connection.client));
  }
}

}  // namespace flowstitch
