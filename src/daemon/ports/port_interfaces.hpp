// The interfaces that ports name. The kernel knows each by an index, which is new whenever it is made again.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/linkstate/settings.hpp"

namespace plantain {

class PortInterfaces {
 public:
  explicit PortInterfaces(const std::map<PortNumber, std::string>& names) { set_names(names); }

  void set_names(const std::map<PortNumber, std::string>& names);
  bool empty() const { return by_port_.empty(); }
  // Null if the port names none.
  const std::string* name_of(PortNumber port) const;

  // Asks the kernel again, and logs what has gone or come. True if the ports need fill_in().
  bool look_up();
  // Makes each port's datagrams leave by its interface, unless its neighbour is on loopback.
  void fill_in(std::vector<PortSettings>& ports) const;
  std::set<PortNumber> missing() const;

 private:
  struct Interface {
    std::string name;
    unsigned index = 0;  // Kept while it is missing, so that nothing leaves by another.
    bool is_missing = false;
  };

  std::map<PortNumber, Interface> by_port_;
};

}  // namespace plantain
