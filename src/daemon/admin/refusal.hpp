// A router's answers that it cannot do something, as thrown on both sides of its control socket.
#pragma once

#include <stdexcept>

namespace plantain {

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

}  // namespace plantain
