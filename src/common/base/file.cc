#include "common/base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <memory>

#include "common/base/error.h"

namespace flowstitch {
namespace {

using Stream = std::unique_ptr<FILE, int (*)(FILE*)>;

bool write_content(const Stream& stream, std::string_view content) {
  return stream &&
         (content.empty() || fwrite(content.data(), content.size(), 1, stream.get()) == 1) &&
         fflush(stream.get()) == 0;
}

}  // namespace

std::string read_file(const std::string& path, size_t max_bytes) {
  const Stream stream(fopen(path.c_str(), "rbe"), fclose);
  std::string content;
  std::array<char, 16384> buffer{};
  while (stream && !feof(stream.get()) && !ferror(stream.get())) {
    content.append(buffer.data(), fread(buffer.data(), 1, buffer.size(), stream.get()));
    if (content.size() > max_bytes) {
      throw InputError("{} exceeds the size limit of {} bytes", path, max_bytes);
    }
  }
  if (!stream || ferror(stream.get())) {
    throw InputError("cannot read {}: {}", path, strerror(errno));
  }
  return content;
}

void write_file(const std::string& path, std::string_view content, mode_t mode) {
  namespace fs = std::filesystem;
  const auto check_result = [&](bool succeeded) {
    if (!succeeded) throw Error("cannot write {}: {}", path, strerror(errno));
  };
  // A rename would replace a device, pipe or symbolic link (such as /dev/stdout) itself.
  if (const auto status = fs::symlink_status(path); exists(status) && !is_regular_file(status)) {
    check_result(write_content(Stream(fopen(path.c_str(), "wbe"), fclose), content));
    return;
  }
  const fs::path directory = fs::absolute(path).parent_path();
  fs::create_directories(directory);
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  check_result(descriptor >= 0);
  const Stream stream(fdopen(descriptor, "wb"), fclose);
  const bool is_replaced = write_content(stream, content) && fchmod(descriptor, mode) == 0 &&
                           fsync(descriptor) == 0 &&
                           rename(temporary_path.c_str(), path.c_str()) == 0;
  if (!is_replaced) unlink(temporary_path.c_str());
  check_result(is_replaced);
  const Stream directory_stream(fopen(directory.c_str(), "re"), fclose);
  check_result(directory_stream && fsync(fileno(directory_stream.get())) == 0);
}

}  // namespace flowstitch
