#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/base/file_descriptor.h"

namespace flowstitch::client {

// A file without a name that holds `content`, positioned at its start. Throws Error.
FileDescriptor create_memory_file(std::string_view content = {});
std::string read_memory_file(const FileDescriptor& file);

// A program from the PATH. The destructor kills it unless it has been awaited.
class ChildProcess {
 public:
  // Throws Error, which names the Debian package of the same name if the program is missing.
  ChildProcess(std::vector<std::string> arguments, int input_descriptor, int output_descriptor);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Returns the first line of its standard error, or else how it has failed. Empty after a success.
  std::string wait_for_error();

 private:
  const FileDescriptor error_file_ = create_memory_file();
  pid_t process_id_ = 0;
};

}  // namespace flowstitch::client
