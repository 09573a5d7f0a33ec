#pragma once

#include <functional>
#include <map>
#include <random>

namespace flowstitch::simulation {

// True time, the event queue and the only source of randomness.
class Scheduler {
 public:
  Scheduler(uint64_t seed, int64_t start_us) : random_(seed), now_us_(start_us) {}

  int64_t get_time_us() const { return now_us_; }

  void schedule_event(int64_t delay_us, std::function<void()> event) {
    events_.emplace(now_us_ + delay_us, std::move(event));
  }

  void run_until(int64_t end_us) {
    while (!events_.empty() && events_.begin()->first <= end_us) {
      const auto event = events_.extract(events_.begin());
      now_us_ = event.key();
      event.mapped()();
    }
    now_us_ = end_us;
  }

  // Uniform in [min, max].
  int64_t draw_integer(int64_t min, int64_t max) {
    return std::uniform_int_distribution<int64_t>(min, max)(random_);
  }
  size_t draw_index(size_t size) { return random_() % size; }
  bool draw_boolean(double probability) {
    return std::bernoulli_distribution(probability)(random_);
  }

 private:
  std::mt19937_64 random_;
  int64_t now_us_;
  std::multimap<int64_t, std::function<void()>> events_;
};

}  // namespace flowstitch::simulation
