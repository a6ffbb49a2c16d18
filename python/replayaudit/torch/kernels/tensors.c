// Reads where tensors lie and how, for tensors.py. These are built-in functions of Python.
//
// It includes no header of Python's or PyTorch's, so that one build serves all their versions. All
// that it declares of them is in their stable interfaces.
#include <stdint.h>
#include <string.h>
#include <sys/types.h>

#define METH_O 8
#define CPU 0

typedef struct object Object;
struct method { const char *name; Object *(*run)(Object *, Object *); int flags; const char *about; };
extern Object *PyExc_RuntimeError, *PyExc_TypeError;
Object *PyCFunction_NewEx(struct method *, Object *, Object *), *PyUnicode_InternFromString(const char *);
Object *PyObject_Type(Object *), *PyObject_GetAttr(Object *, Object *), *Py_BuildValue(const char *, ...);
Object *PyBytes_FromStringAndSize(const char *, ssize_t), *PyLong_FromLongLong(long long), *PyTuple_New(ssize_t);
Object *PySequence_Tuple(Object *), *PyTuple_GetItem(Object *, ssize_t), *PyErr_Occurred(void);
ssize_t PyTuple_Size(Object *);
int PyType_IsSubtype(Object *, Object *), PyTuple_SetItem(Object *, ssize_t, Object *);
void *PyLong_AsVoidPtr(Object *);
void Py_IncRef(Object *), Py_DecRef(Object *), PyErr_SetString(Object *, const char *);

// An `at::Tensor` is one pointer, which Python has as `_cdata`. A handle is the address of that.
typedef void *const *Handle;
// In the order of tensors.py. Those that take a handle return 0 for success.
static struct {
    int32_t (*dim)(Handle, int64_t *), (*numel)(Handle, int64_t *), (*offset)(Handle, int64_t *);
    int32_t (*sizes)(Handle, int64_t **), (*strides)(Handle, int64_t **);
    int32_t (*dtype)(Handle, int32_t *), (*device)(Handle, int32_t *), (*layout)(Handle, int32_t *);
    int32_t (*is_contiguous)(Handle, _Bool *), (*address)(Handle, const void **);
    size_t (*item_bytes)(int32_t);
    int32_t (*strided)(void);
} torch;
static Object *tensor_class, *parameter_class, *cdata, *nothing;

static Object *class_of(Object *value) {
    Object *found = PyObject_Type(value);
    Py_DecRef(found); // The value keeps it alive.
    return found;
}

static void *unwrapped(Object *tensor) {
    Object *number = PyObject_GetAttr(tensor, cdata);
    void *found = number ? PyLong_AsVoidPtr(number) : 0;
    Py_DecRef(number);
    return found;
}

static Object *refuse(Object *error, const char *why) {
    if (!PyErr_Occurred())
        PyErr_SetString(error, why);
    return 0;
}

// Its offset, type, shape and strides, from word `first` on.
static Object *described(Object *tensor, int first) {
    if (!PyType_IsSubtype(class_of(tensor), tensor_class))
        return refuse(PyExc_TypeError, "give a tensor");
    void *own = unwrapped(tensor);
    int64_t dim, offset, *sizes, *strides;
    int32_t dtype;
    if (!own || torch.dim(&own, &dim) || torch.offset(&own, &offset) || torch.dtype(&own, &dtype) ||
        torch.sizes(&own, &sizes) || torch.strides(&own, &strides))
        return refuse(PyExc_RuntimeError, "this tensor has no shape and strides");
    int64_t words[2 + 2 * dim];
    words[0] = offset, words[1] = dtype;
    for (int64_t i = 0; i < dim; i++)
        words[2 + i] = sizes[i], words[2 + dim + i] = strides[i];
    return PyBytes_FromStringAndSize((char *)(words + first), sizeof words - 8 * first);
}

static Object *place_of(Object *_, Object *tensor) { return described(tensor, 0); }
static Object *form_of(Object *_, Object *tensor) { return described(tensor, 1); }

// Whether its sides can be put in an order in which it is contiguous.
static int fills_its_span(int64_t dim, const int64_t *sizes, const int64_t *strides, int64_t numel) {
    for (int64_t covered = 1, i; covered < numel; covered *= sizes[i]) {
        for (i = 0; i < dim && (sizes[i] == 1 || strides[i] != covered);)
            i++;
        if (i == dim)
            return 0;
    }
    return 1;
}

struct span { const void *address; int64_t size_bytes; int32_t device; };

// Returns 1 for a dense tensor of no subclass, 0 for any other, and -1 if it has raised.
static int find_span(Object *tensor, int in_any_order, struct span *span) {
    Object *class = class_of(tensor);
    if (class != tensor_class && class != parameter_class)
        return 0;
    void *own = unwrapped(tensor);
    int64_t dim, numel, *sizes, *strides;
    int32_t layout, dtype;
    _Bool is_contiguous;
    if (!own || torch.layout(&own, &layout))
        goto failed;
    if (layout != torch.strided())
        return 0;
    if (torch.is_contiguous(&own, &is_contiguous) || torch.numel(&own, &numel))
        goto failed;
    if (!is_contiguous) {
        if (!in_any_order)
            return 0;
        if (torch.dim(&own, &dim) || torch.sizes(&own, &sizes) || torch.strides(&own, &strides))
            goto failed;
        if (!fills_its_span(dim, sizes, strides, numel))
            return 0;
    }
    if (torch.dtype(&own, &dtype) || torch.device(&own, &span->device) || torch.address(&own, &span->address))
        goto failed;
    span->size_bytes = numel * torch.item_bytes(dtype);
    return 1;
failed:
    refuse(PyExc_RuntimeError, "the memory of this tensor cannot be reached");
    return -1;
}

static Object *none(void) { return Py_IncRef(nothing), nothing; }

static Object *span_in(Object *tensor, int in_any_order) {
    struct span span;
    int found = find_span(tensor, in_any_order, &span);
    if (found <= 0)
        return found ? 0 : none();
    return Py_BuildValue("LLi", (long long)(intptr_t)span.address, (long long)span.size_bytes, span.device == CPU);
}

static Object *span_of(Object *_, Object *tensor) { return span_in(tensor, 0); }
static Object *span_as_stored(Object *_, Object *tensor) { return span_in(tensor, 1); }

static int put(Object *row, ssize_t at, long long value) {
    Object *number = PyLong_FromLongLong(value);
    return number && !PyTuple_SetItem(row, at, number);
}

static Object *host_spans(Object *_, Object *given) {
    Object *tensors = PySequence_Tuple(given), *result = 0;
    if (!tensors)
        return 0;
    ssize_t count = PyTuple_Size(tensors);
    Object *addresses = PyTuple_New(count), *sizes = PyTuple_New(count);
    int found = addresses && sizes ? 1 : -1;
    for (ssize_t i = 0; i < count && found > 0; i++) {
        struct span span;
        if ((found = find_span(PyTuple_GetItem(tensors, i), 0, &span)) <= 0)
            break;
        if (span.device != CPU)
            found = 0;
        else if (!put(addresses, i, (intptr_t)span.address) || !put(sizes, i, span.size_bytes))
            found = -1;
    }
    if (found >= 0)
        result = found ? Py_BuildValue("OO", addresses, sizes) : none();
    Py_DecRef(tensors), Py_DecRef(addresses), Py_DecRef(sizes);
    return result;
}

static struct method methods[] = {
    {"form_of", form_of, METH_O, 0},
    {"place_of", place_of, METH_O, 0},
    {"span_of", span_of, METH_O, 0},
    {"span_as_stored", span_as_stored, METH_O, 0},
    {"host_spans", host_spans, METH_O, 0},
};

// Call these two with the interpreter's lock. The objects must live for good.
void prepare(void **functions, Object *tensor, Object *parameter, Object *python_none) {
    memcpy(&torch, functions, sizeof torch);
    tensor_class = tensor, parameter_class = parameter, nothing = python_none;
    cdata = PyUnicode_InternFromString("_cdata");
}

Object *built_in(const char *name) {
    for (struct method *each = methods; each < methods + sizeof methods / sizeof *each; each++)
        if (!strcmp(each->name, name))
            return PyCFunction_NewEx(each, 0, 0);
    return refuse(PyExc_RuntimeError, "the kernels are of another version: build them again");
}
