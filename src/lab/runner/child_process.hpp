// A process that cannot outlive this one: the kernel kills it, even if stopped, when the thread that
// started it ends. So only the main thread may start one.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace plantain {

class ChildProcess {
 public:
  // Runs a program, appending its output to `log`. SIGHUP and SIGUSR1 wait until it takes them.
  static ChildProcess execute(const std::vector<std::string>& command, const std::filesystem::path& log,
                              int nice_by = 0);
  // Runs `body` in a copy of this process, which must have no other thread.
  static ChildProcess fork(const char* name, const std::function<void()>& body);

  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  // Kills it and waits.
  ~ChildProcess();

  // 0 once it is known to have ended.
  pid_t pid() const { return pid_; }
  void signal(int number) const;

  enum class Wait : bool { kNo, kYes };
  // Once: how it ended, such as "exited with status 1". Empty text for status 0.
  std::optional<std::string> reap(Wait wait);

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_ = 0;
};

// What a program said last, fit for a message.
std::string last_line(const std::filesystem::path& log);

}  // namespace plantain
