// The Unix socket behind `plantain show` and the other commands; admin/client.hpp is its client.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "daemon/process/stream_server.hpp"

namespace plantain {

class ControlSocket {
 public:
  // Runs on a thread of its own. The message of any exception becomes the reply's "error".
  // `number` is the request's place in the order of arrival.
  using Answer = std::function<nlohmann::json(const nlohmann::json& request, std::uint64_t number)>;

  // Takes over the socket of a router that has died. Throws if one still answers there.
  ControlSocket(std::filesystem::path path, Answer answer);
  ~ControlSocket();

 private:
  std::string reply_to(const StreamRequest& request) const;
  nlohmann::json answer_to(const StreamRequest& request) const;

  std::filesystem::path path_;
  Answer answer_;
  StreamServer server_;
};

}  // namespace plantain
