// One router's outgoing link conditions, by port, in a file that the lab and the router both map.
// The lab sets them. Any thread of the router reads them, without a system call.
#pragma once

#include <filesystem>
#include <memory>

#include "common/base/ids.hpp"
#include "lab/emulation/link_conditions.hpp"

namespace plantain {

class ConditionsFile {
 public:
  // Every port starts clean, with no delay.
  static ConditionsFile create(const std::filesystem::path& path);
  static ConditionsFile open(const std::filesystem::path& path);

  LinkConditions get(PortNumber port) const;
  void set(PortNumber port, const LinkConditions& conditions);

 private:
  struct Layout;
  struct Unmap {
    void operator()(Layout* layout) const;
  };
  explicit ConditionsFile(int descriptor);

  std::unique_ptr<Layout, Unmap> layout_;
};

}  // namespace plantain
