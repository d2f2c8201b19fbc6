// A small network whose links and traffic change, played in the simulator and judged by what customers lose.
#pragma once

#include <iosfwd>
#include <string>
#include <variant>
#include <vector>

#include "core/forward/class_settings.hpp"
#include "lab/scenario/scenario.hpp"

namespace plantain::sim {

struct LoadStory {
  struct Link {
    RouterIndex a = 0;
    RouterIndex b = 0;
    double mbps = 100;
    bool is_stated = true;  // As `capacity_mbps`.
    std::uint32_t cost = 10;
    Duration delay = 2ms;
    std::vector<std::string> tags;
  };
  // Many small flows that heed no loss, to a prefix of their own.
  struct Demand {
    RouterIndex source = 0;
    std::vector<RouterIndex> owners;
    std::uint8_t dscp = 0;
    std::uint32_t flows = 0;  // If not 0, there are only so many.
  };

  struct Offer {
    std::size_t demand = 0;
    double mbps = 0;
  };
  // From `a` to `b`.
  struct SetRate {
    LinkIndex link = 0;
    double mbps = 0;
    Duration queue = 50ms;
  };
  // Both ways.
  struct SetLoss {
    LinkIndex link = 0;
    double share = 0;
  };
  // Silently, both ways.
  struct SetCut {
    LinkIndex link = 0;
    bool is_cut = true;
  };
  struct SetDrain {
    RouterIndex router = 0;
    bool is_drained = true;
  };
  // It reads its links only so fast. 0 ends that.
  struct Starve {
    RouterIndex router = 0;
    double mbps = 0;
    // If set, it reads only so often, from a socket of this size, for the rest of the story.
    Duration between_turns{};
    std::size_t socket_bytes = 0;
  };
  struct Restart {
    RouterIndex router = 0;
  };
  struct Step {
    Duration at{};
    std::variant<Offer, SetRate, SetLoss, SetCut, SetDrain, Starve, Restart> action;
  };

  std::uint64_t seed = 1;
  std::vector<Mode> modes;  // By router.
  std::vector<Link> links;
  std::vector<Demand> demands;
  std::vector<Step> steps;  // In order of time.
  std::vector<Transfer> transfers;
  std::vector<ClassSettings> classes;  // Of every router.
  std::uint32_t table_size = 0;  // The last router has so many more prefixes, which each restart replaces.
};

// What a link adds to customers' packets.
inline constexpr double kWireFactor = 1.09;

// The share that the first demand loses, or gets over a second late, of what it sends for `span`, from
// `grace` after the last step.
double loss_after(const LoadStory& story, Duration grace, Duration span, std::ostream* log = nullptr);

// A whole run, for comparing designs. Packets count in the tenth of a second in which they were sent.
struct StoryRecord {
  static constexpr Duration kBin = 100ms;
  struct Bin {
    double sent = 0;
    double delivered = 0;
  };

  std::vector<std::vector<Bin>> demands;
  std::vector<std::vector<double>> transfers;  // What each delivered, in Mbit/s by second.
  int cost_changes = 0;                        // That router 0 has installed, of links that stayed up.
  bool has_lost_a_link = false;
};
// The log has the changes of status, and the costs, prices and losses that router 0 hears of.
StoryRecord record_of(const LoadStory& story, Duration after_last_step, std::ostream* log = nullptr);

std::string to_string(const LoadStory& story);

}  // namespace plantain::sim
