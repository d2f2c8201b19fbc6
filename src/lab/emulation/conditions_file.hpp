// One router's outgoing links, by port, in a file that the lab and the router both map.
// The lab sets their conditions and reads their totals. All threads of the router send through them.
#pragma once

#include <filesystem>
#include <memory>

#include "common/base/ids.hpp"
#include "lab/emulation/emulated_link.hpp"

namespace plantain {

class ConditionsFile {
 public:
  // Every port starts clean, with no delay.
  static ConditionsFile create(const std::filesystem::path& path);
  static ConditionsFile open(const std::filesystem::path& path);

  EmulatedLink& link(PortNumber port) const;
  LinkConditions get(PortNumber port) const { return link(port).conditions(); }
  void set(PortNumber port, const LinkConditions& conditions) const { link(port).set(conditions); }

 private:
  struct Layout;
  struct Unmap {
    void operator()(Layout* layout) const;
  };
  explicit ConditionsFile(int descriptor);

  std::unique_ptr<Layout, Unmap> layout_;
};

}  // namespace plantain
