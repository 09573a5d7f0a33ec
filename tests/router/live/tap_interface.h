#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <chrono>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <thread>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"

namespace flowstitch::router {

// Frames start with a virtio_net_hdr. The functions throw Error.
class TapInterface {
 public:
  // If `is_batched`, a NAPI thread receives the frames. It runs on the writer's CPU and does not
  // preempt it, so it finds many at once. /sys must belong to the caller's network namespace.
  TapInterface(const std::string& name, bool is_batched)
      : descriptor_(open("/dev/net/tun", O_RDWR | O_CLOEXEC)) {
    static int interface_count = 0;
    // The thread keeps this name, which no other namespace uses.
    const std::string initial_name = fmt::format("{:x}x{:x}", getpid(), ++interface_count % 256);
    ifreq request{};
    initial_name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | (is_batched ? IFF_NAPI : 0);
    check_result(ioctl(descriptor_.get(), TUNSETIFF, &request), "TUNSETIFF");
    if (is_batched) start_thread(initial_name);
    snprintf(request.ifr_newname, IFNAMSIZ, "%s", name.c_str());
    const FileDescriptor control(socket(AF_UNIX, SOCK_DGRAM, 0));
    check_result(ioctl(control.get(), SIOCSIFNAME, &request), "SIOCSIFNAME");
  }

  void write_frame(std::span<const uint8_t> frame) {
    if (thread_id_ != 0) {
      cpu_set_t cpus{};
      CPU_SET(sched_getcpu(), &cpus);
      sched_setaffinity(thread_id_, sizeof(cpus), &cpus);  // Fails without CAP_SYS_NICE.
    }
    check_result(write(descriptor_.get(), frame.data(), frame.size()), "write");
  }

  // Returns once the kernel has processed all written frames.
  void wait_until_idle() const {
    while (thread_id_ != 0 &&
           read_line(fmt::format("/proc/{}/stat", thread_id_)).find(") R ") != std::string::npos)
      std::this_thread::sleep_for(std::chrono::microseconds(100));
  }

 private:
  static void check_result(ssize_t result, const char* operation) {
    if (result < 0) throw Error("{} failed: {}", operation, strerror(errno));
  }

  static std::string read_line(const std::filesystem::path& path) {
    std::string line;
    std::getline(std::ifstream(path), line);
    return line;
  }

  void start_thread(const std::string& name) {
    std::ofstream("/sys/class/net/" + name + "/threaded") << 1;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      if (read_line(entry.path() / "comm").starts_with("napi/" + name + "-"))
        thread_id_ = std::stoi(entry.path().filename());
    }
    if (thread_id_ == 0) throw Error("interface {} has no NAPI thread", name);
    const sched_param parameters{};
    check_result(sched_setscheduler(thread_id_, SCHED_BATCH, &parameters), "sched_setscheduler");
  }

  FileDescriptor descriptor_;
  pid_t thread_id_ = 0;
};

}  // namespace flowstitch::router
