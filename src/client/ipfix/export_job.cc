#include "client/ipfix/export_job.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "client/api/query_client.h"
#include "client/ipfix/exporter.h"
#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::client {
namespace {

volatile std::sig_atomic_t has_stop_signal = 0;

class InterruptedError : public Error {
 public:
  using Error::Error;
};

void check_stop_signal() {
  if (has_stop_signal != 0) throw InterruptedError("the export was interrupted");
}

class ApiFlowSource final : public FlowSource {
 public:
  ApiFlowSource(const ApiClient& client, bool is_resumable)
      : client_(client), is_resumable_(is_resumable) {}

  std::vector<EpochRevision> list_epochs(ApiRequest period) const {
    period.path = "/v1/epochs";
    const auto response = nlohmann::json::parse(client_.fetch(period));
    std::vector<EpochRevision> epochs;
    for (const auto& epoch : response.at("epochs")) {
      epochs.push_back({epoch.at("epoch"), epoch.at("start_us"), epoch.at("revision")});
    }
    return epochs;
  }

  bool is_complete(const EpochRange& range) override {
    ApiRequest request{.path = "/v1/coverage"};
    set_epoch_range(request, range);
    return nlohmann::json::parse(client_.fetch(request)).at("is_final");
  }

  void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) override {
    stream_flow_rows(client_,
                     {.path = "/v1/flows",
                      .parameters = {{"epoch", std::to_string(epoch)}},
                      .is_resumable = is_resumable_},
                     handle_rows);
  }

 private:
  const ApiClient& client_;
  bool is_resumable_;
};

// Runs one transport session.
void run_session(ApiFlowSource& source, const ExportJob& job, std::optional<ExportState>& state) {
  const auto destination = open_destination(job.destination, job.datagrams_per_second);
  Exporter exporter(source, *destination, job.observation_domain_id, check_stop_signal);
  if (!state) {
    for (const EpochRevision& epoch : source.list_epochs(job.period)) {
      exporter.export_epoch(epoch.epoch);
    }
    return;
  }
  do {
    check_stop_signal();
    ApiRequest period = job.period;
    state->reopen_skipped_period(read_clock_us());
    if (const auto start_us = state->get_open_start_us()) {
      period.parameters.erase("from");
      period.parameters.emplace("from", fmt::format("{:.6f}", convert_to_seconds(*start_us)));
    }
    exporter.export_changes(*state, source.list_epochs(period),
                            read_clock_us() - job.revision_window_minutes * 60 * kSecondUs);
    if (job.is_continuous) sleep(1);
  } while (job.is_continuous);
}

}  // namespace

void run_export_job(const ApiClient& client, const ExportJob& job) {
  std::optional<ExportState> state;
  if (!job.state_directory.empty()) state.emplace(job.state_directory);
  // A second signal ends the process, in case a send is blocked.
  struct sigaction action {};
  action.sa_handler = [](int) { has_stop_signal = 1; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);

  ApiFlowSource source(client, /*is_resumable=*/job.is_continuous);
  if (!job.is_continuous) return run_session(source, job, state);
  while (has_stop_signal == 0) {
    try {
      run_session(source, job, state);
    } catch (const UnavailableError& error) {
      log_warning("{}; retrying", error.what());
      sleep(1);
    } catch (const InterruptedError&) {
      log_info("stopped; the next run resumes from {}", job.state_directory);
    }
  }
}

}  // namespace flowstitch::client
