#pragma once

#include <functional>
#include <optional>

#include "common/protocol/manifest.pb.h"
#include "common/upload/uploader.h"
#include "router/edge/edge_sampler.h"
#include "router/measurement/traffic_meter.h"

namespace flowstitch::router {

// Turns the edge sample of each epoch into an object. That has an upload of its own, so that no
// manifest waits for it. The routers send theirs one after another.
class SampleExporter {
 public:
  using UploadHandler = std::function<void(int64_t now_us, std::vector<UploadObject>)>;

  SampleExporter(const Timing& timing, RouterId router, uint64_t incarnation, int64_t start_us,
                 UploadHandler handle_upload);

  // Null without an UploadHandler.
  EdgeSampler* get_sampler() { return handle_upload_ ? &sampler_ : nullptr; }

  // `meter` and `manifest` are those of `epoch`.
  void finish_epoch(int64_t now_us, Epoch epoch, const TrafficMeter& meter,
                    const pb::Manifest& manifest, const ShardLayout& shards);
  void upload_due_sample(int64_t now_us);
  void upload_sample(int64_t now_us);

 private:
  Timing timing_;
  RouterId router_;
  uint64_t incarnation_;
  int64_t start_us_;
  UploadHandler handle_upload_;
  EdgeSampler sampler_;
  std::optional<UploadObject> waiting_sample_;
};

}  // namespace flowstitch::router
