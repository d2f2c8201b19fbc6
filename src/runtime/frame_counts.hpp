// How many frames the host has offered each queue of a TUN device. Linux does not say how many wait, so a
// filter that passes everything counts them into memory that the router shares.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "common/base/file_descriptor.hpp"

namespace plantain {

class FrameCounts {
 public:
  explicit FrameCounts(unsigned queues);

  // For TUNSETFILTEREBPF. None if the kernel has refused, and then nothing is counted.
  const FileDescriptor& filter() const { return filter_; }
  // Those that found no room too. Any thread may ask.
  std::optional<std::uint64_t> offered_to(unsigned queue) const;

 private:
  struct Count;

  std::shared_ptr<const Count[]> counts_;
  FileDescriptor filter_;
};

}  // namespace plantain
