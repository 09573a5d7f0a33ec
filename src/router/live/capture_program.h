#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "router/live/capture_record.h"

struct bpf_object;
struct ring_buffer;

namespace flowstitch::router {

// The loaded eBPF program of capture.bpf.c, its ring buffer and its tc filters.
class CaptureProgram {
 public:
  // Returns false to end CaptureProgram::read_records after this record.
  using RecordHandler =
      std::function<bool(const CaptureRecord& record, std::span<const uint8_t> headers)>;

  // Throws Error.
  CaptureProgram(uint32_t buffer_bytes, RecordHandler handle_record);
  CaptureProgram(const CaptureProgram&) = delete;
  CaptureProgram& operator=(const CaptureProgram&) = delete;

  // Adds the filter, or replaces one that an earlier process left. Returns its program id.
  // Throws Error.
  uint32_t attach_filter(int interface_index, bool is_ethernet) const;

  // Passes queued records to the handler. Returns true if it left the ring buffer empty.
  bool read_records();

  // Forwarded packets that the program could not queue, since it was loaded. Throws Error.
  uint64_t read_drop_count() const;

 private:
  static int receive_record(void* program, void* data, size_t size);

  const RecordHandler handle_record_;
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
  int records_descriptor_ = -1;  // object_ owns both descriptors.
  int drop_counts_descriptor_ = -1;
};

// The program id of the capture filter on an interface, or 0 if it has none.
uint32_t query_capture_filter(int interface_index);
void detach_capture_filter(int interface_index);

}  // namespace flowstitch::router
