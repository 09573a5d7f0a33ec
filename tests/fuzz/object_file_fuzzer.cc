// The input is an object file of a spool or collector.
#include "common/storage/object_file.h"
#include "tests/fuzz/checksummed_input.h"
#include "tests/support/temporary_directory.h"

std::string flowstitch::generate_valid_input(unsigned int seed) {
  std::vector<ObjectRecord> records;
  for (const uint32_t size : {seed % 7, seed % 61, seed % 127}) {
    records.push_back({{.size = size}, SharedBytes(std::string(size, 'x'))});
  }
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_disk(directory.get_path());
  uint64_t file_size = 0;
  append_records(*disk, "objects", records, file_size);
  return std::string(disk->map_file("objects").view());
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flowstitch;
  const std::string_view file(reinterpret_cast<const char*>(data), size);
  try {
    uint64_t previous_end = 0;
    for (const auto& [info, offset] : scan_object_file(file).objects) {
      if (offset <= previous_end || offset % 8 != 0 || offset + info.size > size) abort();
      previous_end = offset + info.size;
    }
  } catch (const InputError&) {
    // The documented result for an unknown format version.
  }
  return 0;
}
