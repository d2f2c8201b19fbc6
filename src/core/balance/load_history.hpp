// What one direction of a link has been offered lately, and how far that count can be trusted.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "core/balance/link_reading.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {

// How long a link counts as one that drops or marks. TCP makes it do so only now and then.
inline constexpr Duration kRefusalMemory = 2s;
inline constexpr double kDeviationsOfDoubt = 2.5;

struct LinkLoad {
  double share;  // Of the link's rate.
  double doubt;  // What chance alone could add or take away.
};

class LoadHistory {
 public:
  void add(const LinkReading& reading, Instant now) {
    if (samples_.size() > kMostIntervals) samples_.erase(samples_.begin());
    samples_.push_back({now, reading.offered_bytes, reading.refused_bytes});
    rate_ = reading.rate;
  }
  void clear() { samples_.clear(); }
  void keep_last(std::ptrdiff_t count = 1) {
    samples_.erase(samples_.begin(), samples_.end() - std::min(count, std::ssize(samples_)));
  }

  // Between readings, which are numbered from 0 to this.
  std::size_t intervals() const { return samples_.empty() ? 0 : samples_.size() - 1; }
  Instant time_of(std::size_t reading) const { return samples_[reading].at; }

  // Packets are taken to arrive at random, and to be as large as they can be.
  LinkLoad between(std::size_t first, std::size_t last) const {
    const double room = rate_ * ((samples_[last].at - samples_[first].at) / 1.0s);
    return {(samples_[last].offered_bytes - samples_[first].offered_bytes) / room,
            kDeviationsOfDoubt * std::sqrt(kUsualDatagram / room)};
  }
  LinkLoad in_last(std::size_t count) const { return between(intervals() - count, intervals()); }
  bool has_refused_in_last(std::size_t count) const {
    return samples_.back().refused_bytes > samples_[intervals() - count].refused_bytes;
  }

 private:
  static constexpr std::size_t kMostIntervals = 30;

  struct Sample {
    Instant at;
    double offered_bytes;
    double refused_bytes;
  };

  std::vector<Sample> samples_;
  double rate_ = 0;
};

}  // namespace plantain
