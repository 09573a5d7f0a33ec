#pragma once

namespace flowstitch::controller {

// Estimates an arrival rate that is constant between abrupt changes. It averages over a long window
// while counts agree with the estimate, and restarts from the change when a two-sided cumulative
// sum test finds that they do not. Rates are per epoch, and durations are in epochs.
class RateFilter {
 public:
  // `count_weight` is the variance of `count` divided by its mean.
  void add_count(double count, double duration, double count_weight);

  // The part of `count` that lies more than a standard deviation above the estimate.
  double compute_excess(double count, double duration, double count_weight) const;

  // Replaces the estimate with one that is worth `duration` of measurements.
  void reset_rate(double rate, double duration);

  double get_rate() const { return rate_; }

 private:
  // The counts since the evidence for a change in one direction was last zero.
  struct Change {
    double score = 0;
    double count = 0;
    double duration = 0;
    double first_count = 0;
    double first_duration = 0;
  };

  double compute_standard_deviation(double duration, double count_weight) const;
  bool detect_change(Change& change, double deviation, double count, double duration);

  double rate_ = 0;
  double duration_ = 0;
  Change rise_;
  Change fall_;
};

}  // namespace flowstitch::controller
