#pragma once

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <gtest/gtest.h>
#include <net/if.h>

#include <array>

#include "common/base/file_descriptor.h"

namespace flowstitch::router {

inline void attach_dropping_xdp_program(const char* interface_name) {
  const std::array<bpf_insn, 2> instructions = {
      {{.code = BPF_ALU64 | BPF_MOV, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, nullptr, "", instructions.data(),
                                             instructions.size(), nullptr));
  const int index = static_cast<int>(if_nametoindex(interface_name));
  ASSERT_EQ(bpf_xdp_attach(index, program.get(), 0, nullptr), 0);
}

inline void detach_xdp_program(const char* interface_name) {
  ASSERT_EQ(bpf_xdp_detach(static_cast<int>(if_nametoindex(interface_name)), 0, nullptr), 0);
}

}  // namespace flowstitch::router
