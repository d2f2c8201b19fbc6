#include "common/input/input_error.hpp"
#include "daemon/main/daemon.hpp"

namespace plantain {
namespace {

Wiring wire_to_host(const RouterConfig& config, const std::filesystem::path& file) {
  if (config.lab != LabConfig{}) {
    throw InputError(file, "[lab] is for test routers only; remove it, or run this file with plantaind-lab");
  }
  return {};
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) {
  return plantain::run_daemon(
      {"plantaind", "The Plantain router. It stays in the foreground and logs to standard error.",
       plantain::wire_to_host},
      argc, argv);
}
