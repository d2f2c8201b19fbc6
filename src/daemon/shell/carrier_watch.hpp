#pragma once

#include <string>

#include "common/base/file_descriptor.hpp"

namespace plantain {

// Learns from the kernel when a network interface changes.
class CarrierWatch {
 public:
  CarrierWatch();

  // Readable after any interface has changed.
  int descriptor() const { return netlink_.get(); }
  // Notices can be lost when many come at once, so their contents are ignored: ask has_carrier() again.
  void discard_notices();
  // False too if there is no such interface.
  bool has_carrier(const std::string& interface) const;

 private:
  FileDescriptor netlink_;
};

}  // namespace plantain
