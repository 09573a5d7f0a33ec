#include "collector/query/scan/sample_scan.h"

#include <algorithm>
#include <set>

#include "collector/samples/sample_chunk.h"

namespace flowstitch::collector {
namespace {

// The sample of any router may tell that a packet has no egress router or no named port.
EndSelection select_end(const RowSource& source, Field router_field, Field port_field) {
  EndSelection end{list_router_ids(source.router_count),
                   list_required_numbers(source.filter, port_field)};
  if (end.ports && std::ranges::count(*end.ports, 0) > 0) end.ports.reset();
  const auto routers = list_required_numbers(source.filter, router_field);
  if (routers && std::ranges::count(*routers, kNoRouter) == 0)
    end.routers.assign(routers->begin(), routers->end());
  return end;
}

}  // namespace

std::array<EndSelection, 2> select_ends(const RowSource& source) {
  const EndSelection unread{.ports = std::vector<uint64_t>()};
  return {source.sample_ends == SampleEnds::kEgress
              ? unread
              : select_end(source, Field::kIngressRouter, Field::kIngressPort),
          source.sample_ends == SampleEnds::kIngress
              ? unread
              : select_end(source, Field::kEgressRouter, Field::kEgressPort)};
}

SampleDirectoryRequest make_directory_request(const RowSource& source, const ThreadOptions& threads,
                                              const std::stop_token& cancellation) {
  SampleDirectoryRequest request{.first = source.range.first,
                                 .last = source.range.last,
                                 .threads = threads,
                                 .cancellation = cancellation};
  const std::array<EndSelection, 2> ends = select_ends(source);
  std::ranges::set_union(ends[0].routers, ends[1].routers, std::back_inserter(request.routers));
  std::ranges::transform(ends, request.ports.begin(), [](const EndSelection& end) {
    return end.ports.value_or(std::vector<uint64_t>());
  });
  return request;
}

std::vector<RouterId> list_port_routers(const EndSelection& end, SampleDirection direction,
                                        const pb::SampleDirectory& directory) {
  if (!end.ports) return end.routers;
  std::set<RouterId> routers;
  for (const pb::SampledPort& port : directory.ports()) {
    if (port.is_leaving() == (direction == SampleDirection::kLeaving) &&
        std::ranges::binary_search(end.routers, port.router()) &&
        std::ranges::binary_search(*end.ports, hash_port_name(port.name()))) {
      routers.insert(static_cast<RouterId>(port.router()));
    }
  }
  return {routers.begin(), routers.end()};
}

uint64_t scan_sample_chunks(const ShardScanner& scanner, const RowSource& source,
                            const std::stop_token& cancellation,
                            const SampleChunkHandler& handle_chunk) {
  const auto [ingress, egress] = select_ends(source);
  const auto can_narrow = [](const EndSelection& end) {
    return end.ports && end.routers.size() > 1;
  };
  SampleScan scan{source.sample_ends, source.range.first, source.range.last, ingress.routers,
                  egress.routers,     scanner.threads,    cancellation};
  if (can_narrow(ingress) || can_narrow(egress)) {
    SampleDirectoryRequest request = make_directory_request(source, scanner.threads, cancellation);
    request.needs_epochs = false;
    const pb::SampleDirectory directory =
        read_sample_directory(scanner.store, scanner.merge_service.get_timing(), request);
    scan.ingress_routers = list_port_routers(ingress, SampleDirection::kEntering, directory);
    scan.egress_routers = list_port_routers(egress, SampleDirection::kLeaving, directory);
  }
  scanner.progress->begin_scan(1);
  scan.handle_progress = [&](double share) { scanner.progress->add_step(share); };
  return scan_samples(scanner.store, scan, [&](const SampleRows& rows, size_t thread_index) {
    SampleChunk chunk(rows);
    handle_chunk(chunk, thread_index);
  });
}

}  // namespace flowstitch::collector
