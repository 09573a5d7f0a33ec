#include "router/live/bpf_objects.h"

#include <bpf/libbpf.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"

// A compiler cache sees changes to these headers, but not to the embedded files.
#include "router/live/capture.digest.h"
#include "router/live/port_counters.digest.h"

#define EMBED_BPF_OBJECT(symbol, file_name)                                                       \
  asm(".pushsection .rodata\n.balign 8\n" #symbol "Begin: .incbin \"" BPF_DIRECTORY "/" file_name \
      "\"\n" #symbol "End:\n.popsection");                                                        \
  extern "C" const char symbol##Begin[], symbol##End[]

EMBED_BPF_OBJECT(kCaptureObject, "capture.bpf.o");
EMBED_BPF_OBJECT(kPortCounterObject, "port_counters.bpf.o");

namespace flowstitch::router {
namespace {

BpfObject open_bpf_object(const char* begin, const char* end) {
  libbpf_set_print(nullptr);  // It prints a warning for each absent filter and existing qdisc.
  bpf_object* object = bpf_object__open_mem(begin, end - begin, nullptr);
  if (object == nullptr) throw Error("cannot open the capture program: {}", strerror(errno));
  return {object, bpf_object__close};
}

}  // namespace

BpfObject open_capture_object() { return open_bpf_object(kCaptureObjectBegin, kCaptureObjectEnd); }

BpfObject open_port_counter_object() {
  return open_bpf_object(kPortCounterObjectBegin, kPortCounterObjectEnd);
}

void load_bpf_object(bpf_object& object) {
  if (bpf_object__load(&object) == 0) return;
  throw Error(
      "cannot load the capture program: {}; it needs CAP_BPF, CAP_NET_ADMIN, CAP_PERFMON, and "
      "Linux 6.1 or later with /sys/kernel/btf/vmlinux",
      strerror(errno));
}

std::shared_ptr<uint8_t> map_bpf_array(int descriptor, size_t offset, size_t size) {
  const size_t page_offset = offset % getpagesize();
  size += page_offset;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor,
                       static_cast<off_t>(offset - page_offset));
  if (address == MAP_FAILED) throw Error("cannot map the capture buffer: {}", strerror(errno));
  return {static_cast<uint8_t*>(address) + page_offset,
          [address, size](uint8_t* /*bytes*/) { munmap(address, size); }};
}

uint64_t read_namespace_cookie() {
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  if (getsockopt(descriptor.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) != 0) {
    throw Error("cannot identify the network namespace: {}; live capture needs Linux 6.1 or later",
                strerror(errno));
  }
  return cookie;
}

}  // namespace flowstitch::router
