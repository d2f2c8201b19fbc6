#include "daemon/igp/frr_terminal.hpp"

#include <array>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "daemon/admin/unix_address.hpp"

namespace plantain {
namespace {

constexpr timeval kPatience{.tv_sec = 2};
constexpr std::size_t kLongestAnswer = 64 * kMebibyte;
// Three zeros, and the command's status.
constexpr std::size_t kEndSize = 4;

bool is_whole(std::string_view answer) {
  return answer.size() >= kEndSize &&
         answer.substr(answer.size() - kEndSize).starts_with(std::string_view("\0\0\0", 3));
}

}  // namespace

FrrTerminal::FrrTerminal(const std::filesystem::path& socket)
    : failure_("cannot ask FRR at " + printable(socket.native())), socket_(unix_stream_socket()) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    checked(::setsockopt(socket_.get(), SOL_SOCKET, option, &kPatience, sizeof kPatience), failure_);
  try {
    const UnixAddress address(socket);
    checked(::connect(socket_.get(), address.get(), address.size()), "connect");
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), failure_);
  }
}

std::string FrrTerminal::ask(std::string_view command) {
  const std::string line = std::string(command) + '\0';
  checked(::send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL), failure_);
  std::string answer;
  for (std::array<char, 16384> buffer{}; !is_whole(answer);) {
    const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EINTR) continue;  // This process was paused.
    if (size < 0 && errno == EAGAIN) throw std::runtime_error(failure_ + ": it does not answer");
    if (checked(size, failure_) == 0) throw std::runtime_error(failure_ + ": it has stopped");
    if (answer.append(buffer.data(), size).size() > kLongestAnswer)
      throw std::runtime_error(failure_ + ": its answer has no end");
  }
  const bool is_refusal = answer.back() != 0;
  answer.resize(answer.size() - kEndSize);
  if (is_refusal)
    throw std::runtime_error(failure_ + ": it refuses " + in_quotes(command) + " with " + in_quotes(answer));
  return answer;
}

}  // namespace plantain
