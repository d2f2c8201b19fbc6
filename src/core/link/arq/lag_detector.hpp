// Finds out whether other source ports get past a stream's bottleneck, as they do over a LAG (rule L14).
// Strands cost CPU and headers, and a firewall may refuse them, so a stream has them only on that evidence.
#pragma once

#include <array>
#include <cstdint>

#include "common/base/ids.hpp"
#include "core/link/arq/delay_gauge.hpp"
#include "core/link/base/strand.hpp"

namespace plantain {

class LagDetector {
 public:
  // Empty datagrams, each from another port. All three take a given member of two once in eight times.
  static constexpr unsigned kScouts = 3;

  bool has_strands() const { return state_ == State::kSpread; }
  bool is_idle() const { return state_ == State::kOnePort; }

  // These four are of first attempts with data.
  void note_transit(const Transit& transit, Instant now);
  void note_missing(Strand port, Instant now);
  void note_accepted(Strand strand, Strand port, std::uint64_t counter, std::size_t bytes, Instant now);
  // One that was missing has come after all.
  void note_reordering(std::uint64_t counter, Instant now);

  // `first` is the counter that the first of them gets. `is_held_back` says that data waits for a pace.
  bool wants_scouts(std::uint64_t first, bool is_held_back, Instant now) const;
  void begin_scouting(std::uint64_t first, Instant now);
  Strand next_port() { return port_ = strand_of(raw(port_)); }
  bool is_scout(std::uint64_t counter) const { return counter - round_.first < kScouts && round_.first != 0; }
  void note_scout_overtaken(std::uint64_t counter, Instant now);
  void note_scout_accepted(std::uint64_t counter, Instant now);

  // After each acknowledgement. The fate of all below `awaited` is known.
  void review(std::uint64_t awaited, std::size_t delivered, bool is_held_back, Instant now);

 private:
  enum class State : std::uint8_t { kOnePort, kScouting, kSpread };
  static constexpr Duration kShortestGap = 2ms;
  static constexpr Duration kShortestRest = 250ms;

  // Of accepted datagrams.
  struct Count {
    void add(std::size_t size, Instant now) { *this = {from, now, datagrams + 1, bytes + size}; }
    double rate_until(Instant end) const { return static_cast<double>(bytes) / ((end - from) / 1.0s); }

    Instant from = kNever;
    Instant last{};
    std::size_t datagrams = 0;
    std::size_t bytes = 0;
  };
  struct Round {
    std::uint64_t first = 0;
    Instant begun{};
    Count passed;  // The earlier data that came after a scout.
    std::array<Instant, kScouts> overtaken{kNever, kNever, kNever};
    Duration lag{};  // By which a scout came after later data.
  };

  void note_symptom(Instant now);
  void judge_scouts(std::uint64_t awaited, Instant now);
  void begin_strands(double one_ports_rate, Instant now);
  void judge_strands(bool is_held_back, Instant now);
  void rest(Instant now);

  State state_ = State::kOnePort;
  Strand port_{};

  std::uint32_t least_delay_ = 0;  // One way, in microseconds between the two clocks.
  Instant least_delay_until_{};
  Instant symptom_until_{};
  Instant lost_until_{};
  Instant rests_until_{};
  Duration gap_ = kShortestGap;
  Duration rest_ = kShortestRest;
  Round round_;
  Count by_one_port_{Instant{}};
  double recent_rate_ = 0;  // Of the last whole count.

  Count window_;               // Since the scouts left, or of the strands lately.
  double one_ports_rate_ = 0;  // In bytes a second.
  bool is_short_ = false;      // In this window, strands have lost or waited.
  // The strand that has most of the window's datagrams, if one has, and by how many (Boyer and Moore).
  Strand commonest_{};
  std::size_t lead_ = 0;
  std::size_t missing_in_a_row_ = 0;
  Instant last_gain_{};
};

}  // namespace plantain
