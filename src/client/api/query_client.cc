#include "client/api/query_client.h"

#include "common/api/row_stream.h"

namespace flowstitch::client {

std::string stream_query(const ApiClient& client, ApiRequest request, const ByteSink& sink) {
  request.parameters.emplace("summary", "true");
  std::string summary;
  if (request.get_text("format") == "binary") {
    RowStreamDecoder decoder(
        [](auto /*rows*/) {},
        [&](FrameType /*type*/, std::string_view payload) { summary = payload; });
    client.stream(request, [&](std::string_view bytes) {
      if (summary.empty()) decoder.add_bytes(bytes);
      sink(bytes);
    });
    return summary;
  }
  client.stream(request, [&](std::string_view bytes) {
    if (!summary.ends_with('\n')) {
      const size_t size = std::min(bytes.find('\n'), bytes.size() - 1) + 1;
      summary += bytes.substr(0, size);
      bytes.remove_prefix(size);
    }
    sink(bytes);
  });
  return summary;
}

void stream_flow_rows(const ApiClient& client, ApiRequest request,
                      const FlowRowHandler& handle_rows) {
  request.parameters.emplace("format", "binary");
  RowStreamDecoder decoder(handle_rows);
  client.stream(request, [&](std::string_view bytes) { decoder.add_bytes(bytes); });
  decoder.check_end();
}

}  // namespace flowstitch::client
