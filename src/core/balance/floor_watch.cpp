#include "core/balance/floor_watch.hpp"

#include <utility>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSpan = 5;  // Readings.
// Under a quarter of the twentieth is left.
constexpr double kPriceWithoutFloors = kPriceOfThinFloor + 1.5;
constexpr Duration kMemory = 1min;

// Floors may add as much as the link is overloaded without them, or too little to tell.
double harmless_beside(double load) { return std::max(load - 1, 2 * kLoadBand); }

}  // namespace

void FloorWatch::note(const LinkReading& reading, double price, Instant now) {
  if (price <= kPriceOfThinFloor) {
    if (state_ != State::kCheap) *this = {};
    return;
  }
  if (state_ == State::kCheap) state_ = State::kThinning;
  history_.add(reading, now);
  thins() ? judge_thinning(price, now) : judge_sparing();
}

// The first of three spans is for the sources to answer.
void FloorWatch::judge_thinning(double price, Instant now) {
  if (price < kPriceWithoutFloors) history_.keep_last();
  if (history_.intervals() < 3 * kSpan) return;
  const double load = history_.in_last(2 * kSpan).share;
  if (load_before_ > 0) {
    floors_load_ = std::exchange(load_before_, 0) - load;
    compared_ = now;
  }
  const bool stays_full = history_.has_refused_in_last(kSpan) && history_.has_refused_in_last(kSpan, kSpan);
  if (stays_full && (now > compared_ + kMemory || floors_load_ <= harmless_beside(load)))
    enter(State::kSparing, load);
}

// Any rise may be the floors', and any fall the others'. Only a new comparison tells.
void FloorWatch::judge_sparing() {
  const double harmless = harmless_beside(load_before_);
  for (std::size_t count = 2; count <= history_.intervals(); ++count) {
    const LinkLoad load = history_.in_last(count);
    if (load.share - load.doubt > load_before_ + harmless) return enter(State::kThinning, load.share);
    if (count < 2 * kSpan) continue;
    if (load.share + load.doubt < highest_load_ - harmless / 2) return enter(State::kThinning, 0);
    highest_load_ = std::max(highest_load_, load.share - load.doubt);
  }
}

void FloorWatch::enter(State state, double load) {
  state_ = state;
  load_before_ = highest_load_ = load;
  history_.keep_last();
}

}  // namespace plantain
