// Reads the configuration again, on a thread of its own. However many ask while it is at work, one more
// reload serves them all.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "daemon/config/router_config.hpp"

namespace plantain {

class Router;

class Reloader {
 public:
  // Why nothing changed, if the file was not taken.
  using Outcome = std::shared_future<std::optional<std::string>>;

  // `loaded` is what `file` held when the router started.
  Reloader(Router& router, std::filesystem::path file, RouterConfig loaded);
  // Waits for a reload that has begun, and drops any other.
  ~Reloader();

  // Any thread may call it. The outcome is that of a reload which begins after the call.
  Outcome request();
  const std::filesystem::path& file() const { return file_; }

 private:
  struct Wish {
    std::promise<std::optional<std::string>> promise;
    Outcome outcome = promise.get_future();
  };

  // Null once stopping.
  std::optional<Wish> wait_for_wish();
  std::optional<std::string> try_reload();
  void reload();

  Router& router_;
  const std::filesystem::path file_;
  RouterConfig loaded_;

  std::mutex mutex_;  // Guards the next two.
  std::optional<Wish> wish_;
  bool is_stopping_ = false;
  std::condition_variable changed_;
  std::jthread thread_;  // Last, so that it has ended before the rest goes.
};

}  // namespace plantain
