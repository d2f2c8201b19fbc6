// What a worker tells the control plane of its end of a link, whenever that changes.
#pragma once

#include <cstdint>

#include "common/base/ids.hpp"

namespace plantain {

// Of one direction of a link, from best to worst. LinkHealth has the transitions.
enum class Health : std::uint8_t {
  kSound,
  kOnProbation,  // It has stopped losing, but no traffic has tried it since.
  kLossy,
  kUnproven,  // Nothing sent in this session has been answered yet.
  kSilent,
  kDead,
};

// Why a direction has its health.
enum class HealthReason : std::uint8_t {
  kNone,
  kAnswered,
  kPollsPass,
  kTrafficPasses,
  kLoss,
  kLossWhileFull,  // More than a full link explains.
  kClassShutOut,
  kNoAnswer,
  kLaneShutOut,  // Other workers have their answers.
  kWitnessed,    // These two are a port's, which acts on a Finding.
  kNeighborLost,
};

// Health, with loss left out.
enum class Liveness : std::uint8_t { kAlive, kUnproven, kSilent, kDead };

constexpr Liveness liveness_of(Health health) {
  switch (health) {
    case Health::kUnproven:
      return Liveness::kUnproven;
    case Health::kSilent:
      return Liveness::kSilent;
    case Health::kDead:
      return Liveness::kDead;
    default:
      return Liveness::kAlive;
  }
}

// What a worker has found out about a quiet link (rules L11 and L12), from least to most.
enum class Finding : std::uint8_t {
  kNone,
  kUnanswered,    // It was told to check the link.
  kTurnedBack,    // Another router's link to the neighbour is quiet too,
  kLostByOthers,  // and for longer than the neighbour is ever late.
  kCut,           // The neighbour is heard by an alternate path, and only so.
};

// Grade 0 is clean. Grade 1 loses 1% or more, and each further one twice as much.
inline constexpr unsigned kWorstLossGrade = 7;

struct LaneStatus {
  PortNumber port{};
  std::uint64_t epoch = 0;
  unsigned worker = 0;
  unsigned workers = 1;
  Liveness liveness = Liveness::kUnproven;
  unsigned loss_grade = 0;
  Health health = Health::kUnproven;
  HealthReason reason = HealthReason::kNone;
  Finding finding = Finding::kNone;
  bool was_cut = false;       // Its last silence lost what was sent, as no stall does.
  bool is_withdrawn = false;  // It is silent for too long to be even a last resort.

  bool operator==(const LaneStatus&) const = default;
};

}  // namespace plantain
