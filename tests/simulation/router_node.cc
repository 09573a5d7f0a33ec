#include "common/upload/uploader.h"
#include "router/node/router.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {
namespace {

void inject_manifest_bug(InjectedBug bug, StoredObject& object) {
  auto manifest = parse_proto<pb::Manifest>(object.content.view());
  if (bug == InjectedBug::kHiddenCaptureDrops) manifest.clear_drops();
  if (bug == InjectedBug::kHiddenRefusals) {
    manifest.set_retained_share(1);
    for (pb::ClaimTerms& terms : *manifest.mutable_claims()->mutable_terms())
      terms.set_retained_share(1);
    manifest.clear_refused_flow_count();
    manifest.clear_refused_packet_count();
  }
  object.content = SharedBytes(manifest.SerializeAsString());
}

}  // namespace

void start_router(Cluster& cluster, Process& process) {
  Host& host = process.get_host();
  auto& executor = process.add_disk_executor();
  const auto incarnation = static_cast<uint64_t>(process.get_time_us());
  auto& chain = process.add_component<router::ManifestChain>(cluster.timing, incarnation, host.disk,
                                                             executor);
  const auto handle_result = [&](int64_t, const UploadResult& result) {
    chain.handle_upload_result(result);
    if (result.is_saved) return cluster.storage_checker.observe_acknowledgement(result.id);
    cluster.checker.increment_counter("failed_upload");
  };
  auto& uploader = process.add_component<Uploader>(
      UploaderOptions{cluster.timing, cluster.storage.shards, cluster.max_spool_bytes}, process,
      handle_result, &host.disk, &executor);
  auto& queue = process.add_component<CaptureQueue>();
  cluster.capture_queues[host.id.index] = &queue;

  router::RouterEnvironment environment{
      .transport = process,
      .source = queue,
      .load_hash_keys =
          [byte = cluster.hash_key_byte] {
            return std::map<uint32_t, HashKey>{{1, {1, byte}}, {2, {2, byte}}};
          },
      .handle_closed_epoch =
          [&](int64_t now_us, std::vector<UploadObject> objects) {
            inject_manifest_bug(cluster.bug, objects.back().object);
            uploader.add_objects(now_us, std::move(objects));
          },
      .read_clock_error_us =
          [&] { return std::max(cluster.timing.clock_error_us, std::abs(host.clock_offset_us)); },
      .get_first_pending_epoch = [&] { return uploader.get_first_pending_epoch(); },
      .chain = &chain};
  const uint32_t budget =
      cluster.record_budget * (cluster.bug == InjectedBug::kOversizedTable ? 2 : 1);
  const int hop_count = cluster.get_router_count() + 1;
  const router::RouterOptions options{
      .sampler = {host.id.index, budget, static_cast<router::ContextIndex>(hop_count * hop_count)},
      .timing = cluster.timing,
      .incarnation = incarnation,
      .shard_seed = cluster.bug == InjectedBug::kWrongShardSeed ? host.id.index : 0U,
      .shards = cluster.storage.shards,
      .controller_count = kControllerCount};
  process.add_component<router::Router>(options, std::move(environment), process.get_time_us());
  process.start_ticks(100 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
