// For how long one event kept one watched pair's packets lost or late. journal/outage-meter.md has the
// definitions that were tried.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "lab/check/path_book.hpp"

namespace plantain {

// Harm that lets up for this long has ended, whatever became of the packets in between.
inline constexpr Duration kGapBetweenRuns = 100ms;

// A pair's flows take several ways, of which an event may harm only some. A spell is a row of one way's
// packets of which none arrived in time.
class Spells {
 public:
  using Way = std::optional<PathNumber>;  // The last path that carried the packet's flow in time.
  using Number = std::size_t;

  // Packets come in order of sending.
  Number extend(Way way, Duration sent);
  void end(Way way) { open_.erase(way); }

 private:
  struct Open {
    Number number;
    Duration last;
  };

  std::map<Way, Open> open_;
  Number next_ = 0;
};

// The time that the harmed packets' spells cover. Neither sound packets of other ways shorten it, nor does
// it reach across sound packets to a stray late one.
class Disruption {
 public:
  void add(Spells::Number spell, Duration sent, Duration interval);

  bool includes(Spells::Number spell) const { return last_of_spell_.contains(spell); }
  // Whether such a packet would follow the others without a pause.
  bool goes_on(Spells::Number spell, Duration sent) const;
  std::int64_t packets() const { return packets_; }
  Duration total() const;

 private:
  struct Span {
    Duration from;
    Duration to;
  };

  std::map<Spells::Number, Duration> last_of_spell_;
  std::vector<Span> spans_;  // In order, and apart.
  std::int64_t packets_ = 0;
};

}  // namespace plantain
