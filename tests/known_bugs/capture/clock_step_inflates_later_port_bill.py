#!/usr/bin/python3
"""M1: after a corrected clock step, the kernel adds the misdated bytes to later, real epochs.

Router a's clock steps 12 epochs ahead, and is corrected 4 epochs later. The process exits as
documented and restarts. Traffic is constant throughout. The control has no step. Needs a
C compiler.
"""

import struct
import subprocess
import time

from live_harness import list_gaps, run_scenario

STEP_EPOCH_COUNT = 12
WRONG_EPOCH_COUNT = 4
CLOCK_SHIM_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*read_clock)(clockid_t, struct timespec*);
  static volatile long* offset_seconds;
  if (!offset_seconds) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    offset_seconds = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("OFFSET_PATH"), O_RDONLY), 0);
  }
  const int result = read_clock(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return result;
}
"""


def check_port_bills(harness, arguments):
    shim_path, offset_path = harness.directory / "clock.so", harness.directory / "offset"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim_path]
    subprocess.run(command, input=CLOCK_SHIM_SOURCE, text=True, check=True)
    offset_path.write_bytes(bytes(8))

    def set_offset(seconds):
        with offset_path.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    epoch_seconds = harness.epoch_seconds
    harness.create_line_network()
    harness.start_cluster()
    harness.register_ports()
    harness.stop_router("a")
    host, name, *command = harness.commands["router-a"]
    environment = ["env", f"LD_PRELOAD={shim_path}", f"OFFSET_PATH={offset_path}"]
    harness.commands["router-a"] = (host, name, *environment, *command)
    harness.restart_router("a")
    seconds = (STEP_EPOCH_COUNT + WRONG_EPOCH_COUNT + 8) * epoch_seconds
    traffic_command = harness.get_udp_command("10.9.0.1", 5, 10 * seconds, 1000, seconds)
    harness.network.start_process("client", "sender", *traffic_command)
    time.sleep(2 * epoch_seconds)
    step_epoch = harness.sleep_until_next_epoch()
    if not arguments.control:
        set_offset(STEP_EPOCH_COUNT * epoch_seconds)
        time.sleep(WRONG_EPOCH_COUNT * epoch_seconds)
        set_offset(0)
        assert harness.processes["router-a"].wait(timeout=10) == 1
        harness.restart_router("a")
    last_epoch = step_epoch + STEP_EPOCH_COUNT + WRONG_EPOCH_COUNT + 1
    harness.wait_for_final_report(last_epoch)
    has_bug = False
    for epoch in range(step_epoch, last_epoch + 1):
        bills = harness.fetch_bills(epoch, epoch)
        expected_bytes, bill = bills["server"]["inbound_bytes"], bills["client"]
        report = harness.wait_for_report(lambda report: True, f"--epoch={epoch}")
        is_wrong = bill["outbound_bytes"] > 1.2 * expected_bytes and bill["min_coverage"] == 1
        print(
            f"epoch +{epoch - step_epoch}: expected {expected_bytes} bytes (the port at c),",
            f"actual {bill['outbound_bytes']}, min_coverage {bill['min_coverage']},",
            f"gaps {[gap for gap in list_gaps(report) if gap[0]]}",
            "WRONG" * is_wrong,
        )
        has_bug |= is_wrong
    bills = harness.fetch_bills(step_epoch, last_epoch)
    print(
        "whole period: expected",
        bills["server"]["inbound_bytes"],
        "actual",
        bills["client"]["outbound_bytes"],
    )
    return has_bug


run_scenario(check_port_bills)
