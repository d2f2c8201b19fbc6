// A network namespace that stands for a customer's host, attached to a router by the router's TUN device.
// It needs root and iproute2.
#pragma once

#include <filesystem>
#include <string>

#include "common/base/ip.hpp"
#include "tools/topology/topology.hpp"

namespace plantain {

class CustomerHost {
 public:
  // `ip` writes its complaints to `log`.
  CustomerHost(std::string name, RouterIndex router, std::filesystem::path log);
  CustomerHost(const CustomerHost&) = delete;
  ~CustomerHost();

  const std::string& name() const { return name_; }
  // The first address of the router's prefix.
  IpAddress address(IpFamily family) const;
  // Takes in the router's device, which is new each time that the router starts.
  void attach(const std::string& device) const;

 private:
  std::string name_;
  RouterIndex router_;
  std::filesystem::path log_;
};

// Does nothing if there is no such namespace.
void remove_namespace(const std::string& name, const std::filesystem::path& log);

}  // namespace plantain
