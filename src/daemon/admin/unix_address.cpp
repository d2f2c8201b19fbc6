#include "daemon/admin/unix_address.hpp"

#include <fcntl.h>
#include <fmt/core.h>

namespace plantain {

UnixAddress::UnixAddress(const std::filesystem::path& path)
    : folder_(checked(::open(std::filesystem::absolute(path).parent_path().c_str(), O_PATH | O_CLOEXEC),
                      path.string())) {
  if (!std::filesystem::exists("/proc/self/fd"))
    throw std::runtime_error("a control socket needs /proc, which is not mounted");
  const std::string name = fmt::format("/proc/self/fd/{}/{}", folder_.get(), path.filename().string());
  if (name.size() >= sizeof address_.sun_path) {
    throw std::system_error(std::make_error_code(std::errc::filename_too_long), path.string());
  }
  name.copy(address_.sun_path, name.size());
}

FileDescriptor unix_stream_socket() {
  return FileDescriptor(checked(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
}

}  // namespace plantain
