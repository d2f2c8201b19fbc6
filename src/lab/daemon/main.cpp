#include "daemon/main/daemon.hpp"
#include "lab/daemon/lab_wiring.hpp"

int main(int argc, char** argv) {
  return plantain::run_daemon(
      {"plantaind-lab",
       "The Plantain router with the test facilities of its configuration's [lab] section. Not for real "
       "traffic.",
       [](const plantain::RouterConfig& config, const std::filesystem::path& /*file*/) {
         plantain::Wiring wiring = plantain::wire_to_lab(config.router.id, config.lab);
         wiring.outlives_restarts = false;  // A lab's router stands for a whole machine.
         return wiring;
       }},
      argc, argv);
}
