#include "client/console/progress_line.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "common/base/file_descriptor.h"

namespace flowstitch::client {
namespace {

// Runs `write_text` with standard output and standard error on `output`, and returns what `input`
// receives.
std::string capture_text(int input, int output, const std::function<void()>& write_text) {
  fflush(stdout);
  const std::array saved = {FileDescriptor(dup(STDOUT_FILENO)), FileDescriptor(dup(STDERR_FILENO))};
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  write_text();
  fputs("$", stderr);
  dup2(saved[0].get(), STDOUT_FILENO);
  dup2(saved[1].get(), STDERR_FILENO);
  std::string text;
  for (char character = 0; read(input, &character, 1) == 1 && character != '$';) text += character;
  return text;
}

void write_rows_with_progress() {
  const ByteSink sink = [](std::string_view bytes) {
    fwrite(bytes.data(), 1, bytes.size(), stderr);
  };
  ProgressLine line(/*is_enabled=*/true);
  line.show_progress({1, 1, 0.25});
  line.write_output(sink, "first ");
  line.show_progress({2, 1, 0.5});
  line.write_output(sink, "row\n");
  line.show_progress({3, 2, 0.75});
}

TEST(ProgressLineTest, TerminalShowsItBetweenWholeLinesAndErasesIt) {
  const FileDescriptor master(posix_openpt(O_RDWR | O_NOCTTY));
  ASSERT_EQ(unlockpt(master.get()), 0);
  const FileDescriptor terminal(open(ptsname(master.get()), O_RDWR | O_NOCTTY));
  const std::string text = capture_text(master.get(), terminal.get(), write_rows_with_progress);
  EXPECT_TRUE(text.starts_with("\r\x1B[KSearching: 25%, ")) << text;
  EXPECT_NE(text.find(" s\r\x1B[Kfirst row\r\n\r\x1B[KSearching: 75% of pass 2, "), text.npos)
      << text;
  EXPECT_TRUE(text.ends_with(" s\r\x1B[K")) << text;
}

TEST(ProgressLineTest, PipeReceivesOnlyTheRows) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor input(descriptors[0]);
  const FileDescriptor output(descriptors[1]);
  EXPECT_EQ(capture_text(input.get(), output.get(), write_rows_with_progress), "first row\n");
}

}  // namespace
}  // namespace flowstitch::client
