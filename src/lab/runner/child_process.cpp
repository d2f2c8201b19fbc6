#include "lab/runner/child_process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "common/base/file_descriptor.hpp"
#include "common/base/thread_priority.hpp"
#include "common/input/input_error.hpp"

namespace plantain {
namespace {

constexpr int kCouldNotStart = 127;
// On a full machine, a thread waits for a core in proportion to its slice.
constexpr Duration kShortSlice = 200us;

// The child gets a process group of its own, so that Ctrl-C reaches only the lab. It stays in the
// session: across sessions the scheduler ignores the routers' thread priorities.
pid_t fork_dependent() {
  // Blocked before the fork, since an event may signal a restarted router before it has run at all.
  sigset_t held;
  sigset_t earlier;
  sigemptyset(&held);
  for (const int number : {SIGHUP, SIGUSR1, SIGTTOU}) sigaddset(&held, number);
  pthread_sigmask(SIG_BLOCK, &held, &earlier);

  const pid_t parent = getpid();
  const pid_t child = ::fork();
  pthread_sigmask(SIG_SETMASK, child == 0 ? &held : &earlier, nullptr);
  if (child != 0) return checked(child, "cannot start a process");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kCouldNotStart);
  setpgid(0, 0);
  return 0;
}

}  // namespace

ChildProcess ChildProcess::execute(const std::vector<std::string>& command, const std::filesystem::path& log,
                                   int nice_by) {
  const FileDescriptor output(checked(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                                      "cannot write " + log.string()));
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);

  const pid_t pid = fork_dependent();
  if (pid != 0) return ChildProcess(pid);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_by);
  execvp(words[0], words.data());
  _exit(kCouldNotStart);
}

ChildProcess ChildProcess::fork(const char* name, const std::function<void()>& body) {
  const pid_t pid = fork_dependent();
  if (pid != 0) return ChildProcess(pid);
  set_up_thread(name, {.slice = kShortSlice});
  try {
    body();
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", name, error.what());
    _exit(1);
  }
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  std::swap(pid_, other.pid_);
  return *this;
}

ChildProcess::~ChildProcess() {
  signal(SIGKILL);
  if (pid_ != 0) waitpid(pid_, nullptr, 0);
}

void ChildProcess::signal(int number) const {
  if (pid_ != 0) kill(pid_, number);
}

std::optional<std::string> ChildProcess::reap(Wait wait) {
  int status = 0;
  if (pid_ == 0 || waitpid(pid_, &status, wait == Wait::kYes ? 0 : WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  if (WIFSIGNALED(status)) return fmt::format("died of SIG{}", sigabbrev_np(WTERMSIG(status)));
  return WEXITSTATUS(status) == 0 ? "" : fmt::format("exited with status {}", WEXITSTATUS(status));
}

std::string last_line(const std::filesystem::path& log) {
  std::ifstream lines(log);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return printable(last);
}

}  // namespace plantain
