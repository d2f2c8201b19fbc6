// A router's answers that it cannot do something, as thrown on both sides of its control socket.
#pragma once

#include <stdexcept>

namespace plantain {

inline constexpr const char* kRouterIsStopping = "the router is stopping";

class RequestRefused : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The request was sound, but the network has no way to its destination.
class NoRoute : public RequestRefused {
 public:
  static constexpr const char* kCode = "no_route";

  using RequestRefused::RequestRefused;
};

// The request was taken, but the router's disk has kept it from being finished. The router goes on trying.
class Unfinished : public std::runtime_error {
 public:
  static constexpr const char* kCode = "unfinished";

  using std::runtime_error::runtime_error;
};

}  // namespace plantain
