# A GPU's one-off errors in products never named it

**How it showed.** An independent review ran the device's branch for products on CPUs. A chip that erred in four steps stayed a suspect.

**Cause.** A device's checksum is read at the tally, when the call's inputs are gone. A suspect runs its operators twice to leave evidence, but not a call whose checksum has failed, and that verdict was still a tensor. Jobs without reruns never run operators twice.

**Fix.** The ranks of a suspected host wait for each check, and so keep the call as a CPU does. A start learns from the run's folder and the service which hosts those are.

**Test.** `test_a_gpu_is_named_at_its_second_wrong_product_even_after_a_restart`, in `tests/torch/test_owed_checks.py`. No GPU has run it.

**Cost.** A suspected host waits for its device after each product, for 20,000 steps. That slows the whole job, and was not measured. Each start has one more small exchange.
