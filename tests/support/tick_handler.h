#pragma once

#include <functional>

#include "common/protocol/state_machine.h"

namespace flowstitch {

struct TickHandler final : StateMachine {
  explicit TickHandler(std::function<void(int64_t)> handler) : handler(std::move(handler)) {}
  void handle_message(int64_t, NodeId, const Message&) override {}
  void handle_tick(int64_t now_us) override { handler(now_us); }
  std::function<void(int64_t)> handler;
};

}  // namespace flowstitch
