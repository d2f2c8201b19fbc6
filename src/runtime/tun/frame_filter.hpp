// A filter at the entrance to a TUN device's queues, whose memory the router shares. It counts each queue's
// frames, since Linux does not say how many wait, and can keep a queue's last places for voice, TCP and light
// pairs of addresses.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "common/base/file_descriptor.hpp"
#include "runtime/tun/device_backlog.hpp"

namespace plantain {

class FrameFilter {
 public:
  FrameFilter(unsigned queues, std::int32_t ip_start);

  // For TUNSETFILTEREBPF. None if the kernel has refused, and then nothing is counted or kept out.
  const FileDescriptor& program() const { return program_; }
  // The frames that it has passed, those that then found no room too.
  std::optional<std::uint64_t> offered_to(unsigned queue) const;
  void limit(unsigned queue, const DeviceBacklog::Limit& limit) const;

 private:
  struct Shared;

  std::shared_ptr<Shared[]> queues_;
  FileDescriptor program_;
};

}  // namespace plantain
