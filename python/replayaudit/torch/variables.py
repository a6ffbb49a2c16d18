"""The environment variables that hosts must share, since they may change a result's bits.

No list of them is complete. So each library's whole family is compared, but for the names that are
plainly about something else. known_answers.py catches what that leaves.
"""

import os

#: These are compared whatever words they hold.
_SINGLE = (
    *("ATEN_CPU_CAPABILITY", "ONEDNN_MAX_CPU_ISA", "DNNL_MAX_CPU_ISA", "GLIBC_TUNABLES"),
    *("MKL_CBWR", "MKL_ENABLE_INSTRUCTIONS", "MKL_DEBUG_CPU_TYPE"),
    *("OMP_DYNAMIC", "OMP_THREAD_LIMIT", "OMP_MAX_ACTIVE_LEVELS", "KMP_DETERMINISTIC_REDUCTION"),
    *("CUBLAS_WORKSPACE_CONFIG", "NVIDIA_TF32_OVERRIDE", "TORCH_ALLOW_TF32_CUBLAS_OVERRIDE"),
    *("DISABLE_ADDMM_CUDA_LT", "TRITON_DEFAULT_FP_FUSION"),
    *("TRITON_PTXAS_PATH", "TRITON_PTXAS_BLACKWELL_PATH", "TRITON_LIBDEVICE_PATH"),
    # Triton reads these too, and the fixed inputs go through none of its kernels.
    *("PTXAS_OPTIONS", "DISABLE_PTXAS_OPT", "DISABLE_LLVM_OPT", "DISABLE_MMA_V3", "DISABLE_MMA_V5"),
)
_FAMILIES = (
    *("ATEN_", "ONEDNN_", "DNNL_", "MKLDNN_", "TORCH_MKLDNN_", "ZENDNN_", "FBGEMM_"),
    *("MKL_", "OPENBLAS_", "BLIS_", "TORCH_BLAS_", "TORCH_LINALG_", "PYTORCH_TUNABLEOP_"),
    *("CUBLAS_", "CUBLASLT_", "TORCH_CUBLAS_", "TORCH_CUBLASLT_", "CUDNN_", "TORCH_CUDNN_"),
    *("NCCL_", "TRITON_", "TORCHINDUCTOR_", "NVTE_", "FLASH_ATTENTION_"),
)
#: A name that has one of these words is left out. Such variables rightly differ between hosts,
#: ranks or starts, or may hold a secret. The number of threads is compared as PyTorch gives it.
_OTHER_MATTERS = {
    *("DEBUG", "DBG", "VERBOSE", "LOG", "LOGS", "LOGDEST", "LOGLEVEL", "LOGINFO", "LOGMASK"),
    *("DUMP", "PRINT", "TRACE", "PROFILE", "PROFILER", "PROFILING", "NVTX", "INSPECTOR"),
    *("DIR", "PATH", "FILE", "FILENAME", "HOME", "ROOT", "LIB", "LIBRARY", "INCLUDE", "CACHE"),
    *("SOCKET", "IFNAME", "IB", "NET", "NIC", "OOB", "RAS", "ADDR", "PORT", "URL", "HOST"),
    *("HOSTID", "ID", "RANK", "THREADS", "WORKER", "AFFINITY", "TIMEOUT", "WAIT", "ERROR"),
    *("VERSION", "KEY", "TOKEN", "SECRET", "PASSWORD"),
}


def variables() -> dict[str, str | None]:
    """Their values, by a variable's name or a family's. The keys are the same on every host."""
    found = {name: os.environ.get(name) for name in _SINGLE}
    names = sorted(name for name in os.environ if _OTHER_MATTERS.isdisjoint(name.split("_")))
    for family in _FAMILIES:
        values = (f"{name}={os.environ[name]}" for name in names if name.startswith(family))
        found[f"the variables {family}*"] = " ".join(values) or None
    return found
