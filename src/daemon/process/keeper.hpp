// A process that holds descriptors open while a router restarts, whether it has stopped or crashed, and gives
// them to its next life. It does nothing else with them, and ends by itself if no next life comes.
#pragma once

#include <sys/types.h>

#include <vector>

#include "common/base/file_descriptor.hpp"
#include "common/base/time.hpp"

namespace plantain {

// The router's own program is the keeper when it is run under this name.
inline constexpr std::string_view kKeeperName = "plantain-keep";
// Returns an exit code.
int run_keeper();

// The router's side.
class Keeper {
 public:
  // After the router's end. All but the first descriptor are closed sooner.
  static constexpr Duration kFirstLasts = 3s;
  static constexpr Duration kOthersLast = 900ms;

  // Lives know each other by `name`, within one network namespace and for one user.
  explicit Keeper(const std::string& name);

  // What the last life's keeper still holds, if that life has ended. The keeper then has no copy left.
  // One that does not answer within a second is killed.
  std::vector<FileDescriptor> inherit() const;
  bool is_running();
  // In place of what it held. Starts the process if need be, and throws if that fails.
  void keep(const std::vector<int>& descriptors);

 private:
  void start_process();

  std::string address_;
  FileDescriptor socket_;
  pid_t process_ = 0;
};

}  // namespace plantain
