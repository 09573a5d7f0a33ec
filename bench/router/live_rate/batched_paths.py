"""Makes the two forwarding paths receive in batches, as a network card does, and times them."""

import ctypes
import os
import socket
import struct
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

SOURCE_BY_INPUT = {"input": "source", "plain-in": "plain-source"}


@dataclass(frozen=True)
class PathWork:
    packet_count: int
    cpu_ns: int

    def __sub__(self, earlier: "PathWork") -> "PathWork":
        return PathWork(self.packet_count - earlier.packet_count, self.cpu_ns - earlier.cpu_ns)


def list_polling_threads(interface: str) -> list[int]:
    return list(map(int, subprocess.check_output(["pgrep", f"^napi/{interface}-"]).split()))


def enable_batching(queue_count: int) -> None:
    subprocess.run(["mount", "-t", "sysfs", "sysfs", "/sys"], check=True)
    for name, source in SOURCE_BY_INPUT.items():
        subprocess.check_output(["ethtool", "-K", source, "tso", "off"])
        subprocess.check_output(["ethtool", "-K", name, "gro", "on"])
        Path(f"/sys/class/net/{name}/threaded").write_text("1")
        for thread_id in list_polling_threads(name):
            os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
        # With a qdisc, a full veth ring blocks the senders instead of dropping their packets.
        subprocess.run(
            ["tc", "qdisc", "add", "dev", source, "root", "mq" if queue_count > 1 else "pfifo"],
            check=True,
        )


def read_path_work() -> list[PathWork]:
    """Return the received packets and polling time of the captured and the plain path."""
    return [
        PathWork(
            int(Path(f"/sys/class/net/{name}/statistics/rx_packets").read_text()),
            sum(
                int(Path(f"/proc/{thread_id}/schedstat").read_text().split()[0])
                for thread_id in list_polling_threads(name)
            ),
        )
        for name in SOURCE_BY_INPUT
    ]


def attach_empty_filters(cleanup: ExitStack) -> None:
    """Attach programs that only return to the tcx hooks of the captured path."""
    classifier_type, ingress_type, egress_type = 3, 46, 47
    instructions = struct.pack("<BxxxiBxxxi", 0xB7, -1, 0x95, 0)  # r0 = TCX_NEXT; exit
    libbpf = ctypes.CDLL("libbpf.so.1")
    program = libbpf.bpf_prog_load(classifier_type, None, b"GPL", instructions, 2, None)
    for name, hook_type in [("input", ingress_type), ("output", egress_type)]:
        link = libbpf.bpf_link_create(program, socket.if_nametoindex(name), hook_type, None)
        if link < 0:
            raise SystemExit(f"cannot attach a tcx program to {name}: {os.strerror(-link)}")
        cleanup.callback(os.close, link)
    os.close(program)
