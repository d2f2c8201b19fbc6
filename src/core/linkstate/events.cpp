#include "core/linkstate/events.hpp"

#include <array>

namespace plantain {

std::string_view to_string(LinkStatus status) {
  constexpr std::array kNames{"down", "syncing", "up", "lossy", "suspect"};
  return kNames.at(raw(status));
}

std::string_view to_string(LinkCause cause) {
  constexpr std::array kNames{"none",
                              "carrier_lost",
                              "silence",
                              "neighbor_restarted",
                              "neighbor_left",
                              "reconfigured",
                              "loss",
                              "unreachable_hint",
                              "stopping",
                              "held_down",
                              "data_blocked",
                              "shrunk",
                              "old_release",
                              "no_keys",
                              "neighbor_gave_up",
                              "relayed"};
  return kNames.at(raw(cause));
}

std::string_view to_string(HealthReason reason) {
  constexpr std::array kNames{"none",          "answered",        "polls_pass",     "traffic_passes",
                              "loss",          "loss_while_full", "class_shut_out", "no_answer",
                              "lane_shut_out", "witnessed",       "neighbor_lost"};
  return kNames.at(raw(reason));
}

std::string_view to_string(Rejection rejection) {
  constexpr std::array<std::string_view, kRejectionCount> kNames{
      "malformed", "wrong_version",  "unknown_sender", "unknown_key", "bad_tag", "stale_session",
      "replay",    "unproven_offer", "wrong_neighbor", "old_release", "relayed"};
  return kNames.at(raw(rejection));
}

}  // namespace plantain
