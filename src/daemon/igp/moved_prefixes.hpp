// Asks a box's kernel which of the box's prefixes it would only send back towards other boxes, or into a
// circuit that has no carrier. Those are not advertised, and so stay with the IGP (rule I11).
#pragma once

#include "common/base/time.hpp"
#include "runtime/netlink/netlink.hpp"

namespace plantain {

class MovedPrefixes {
 public:
  // `prefixes` are in order, and their packets come out of the device `tun`.
  MovedPrefixes(std::string tun, std::vector<IpPrefix> prefixes)
      : tun_(std::move(tun)), prefixes_(std::move(prefixes)) {}

  void set(std::vector<IpPrefix> prefixes);
  // Some milliseconds of work, going on where the last call ended. `backbone` has the interfaces that lead to
  // other boxes, and `far` is such a box's address. Throws std::runtime_error.
  void look(const std::set<int>& backbone, const IpAddress& far);
  const std::set<IpPrefix>& moved() const { return moved_; }

 private:
  class Host;

  // For routes inside a prefix, which no look-up can find.
  struct Search {
    std::set<IpPrefix> unserved;
    IpFamily family = IpFamily::kV4;
    std::optional<RouteDump> dump;
  };

  void judge(const IpPrefix& prefix, Host& host);
  void search(Host& host, Instant until);

  std::string tun_;
  std::vector<IpPrefix> prefixes_;
  std::size_t next_ = 0;
  std::set<IpPrefix> moved_;
  std::set<IpPrefix> doubtful_;  // Each has moved unless the box serves some longer prefix inside it.
  std::optional<Search> search_;
};

}  // namespace plantain
