// Numbers all packets of a run from 0, so that facts about them fit in flat arrays.
#pragma once

#include <optional>
#include <vector>

#include "lab/traffic/traffic_model.hpp"

namespace plantain {

class PacketIndex {
 public:
  PacketIndex(const TrafficModel& model, Duration duration) {
    for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
      starts_.push_back(starts_.back() + model.count_due(stream, duration));
    }
  }

  std::size_t size() const { return starts_.back(); }
  std::uint64_t count(std::size_t stream) const { return starts_[stream + 1] - starts_[stream]; }

  // None for an id that is not due within the run.
  std::optional<std::size_t> find(std::uint64_t id) const {
    if (stream_of(id) + 1 >= starts_.size() || number_of(id) >= count(stream_of(id))) return std::nullopt;
    return (*this)[id];
  }
  std::size_t operator[](std::uint64_t id) const { return starts_[stream_of(id)] + number_of(id); }

 private:
  std::vector<std::size_t> starts_{0};
};

}  // namespace plantain
