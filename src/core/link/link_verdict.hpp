// What a worker tells the control plane of its end of a link, whenever that changes.
#pragma once

#include <cstdint>

#include "common/base/ids.hpp"

namespace plantain {

// From best to worst.
enum class Liveness : std::uint8_t {
  kAlive,
  kUnproven,  // Nothing sent in this session has been answered yet.
  kSilent,
  kDead,
};

struct LinkVerdict {
  PortNumber port{};
  std::uint64_t epoch = 0;
  unsigned worker = 0;
  unsigned workers = 1;
  Liveness liveness = Liveness::kUnproven;
  unsigned loss_grade = 0;

  bool operator==(const LinkVerdict&) const = default;
};

}  // namespace plantain
