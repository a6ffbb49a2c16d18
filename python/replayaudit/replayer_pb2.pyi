from replayaudit import evidence_pb2 as _evidence_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ReplayOrder(_message.Message):
    __slots__ = ("folder", "chip", "rank", "ranks", "log_folder", "attempt")
    FOLDER_FIELD_NUMBER: _ClassVar[int]
    CHIP_FIELD_NUMBER: _ClassVar[int]
    RANK_FIELD_NUMBER: _ClassVar[int]
    RANKS_FIELD_NUMBER: _ClassVar[int]
    LOG_FOLDER_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_FIELD_NUMBER: _ClassVar[int]
    folder: str
    chip: _evidence_pb2.Chip
    rank: int
    ranks: int
    log_folder: str
    attempt: int
    def __init__(self, folder: _Optional[str] = ..., chip: _Optional[_Union[_evidence_pb2.Chip, _Mapping]] = ..., rank: _Optional[int] = ..., ranks: _Optional[int] = ..., log_folder: _Optional[str] = ..., attempt: _Optional[int] = ...) -> None: ...

class ReplayTask(_message.Message):
    __slots__ = ("steps", "not_on")
    STEPS_FIELD_NUMBER: _ClassVar[int]
    NOT_ON_FIELD_NUMBER: _ClassVar[int]
    steps: _evidence_pb2.Stretch
    not_on: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, steps: _Optional[_Union[_evidence_pb2.Stretch, _Mapping]] = ..., not_on: _Optional[_Iterable[str]] = ...) -> None: ...

class ReplayResult(_message.Message):
    __slots__ = ("at", "replayer", "problem", "chip", "claimed", "got", "control_claimed", "control_got", "partners", "ran_otherwise", "partner_hosts", "compared_all_it_left", "logged_all_it_read", "unmatched")
    AT_FIELD_NUMBER: _ClassVar[int]
    REPLAYER_FIELD_NUMBER: _ClassVar[int]
    PROBLEM_FIELD_NUMBER: _ClassVar[int]
    CHIP_FIELD_NUMBER: _ClassVar[int]
    CLAIMED_FIELD_NUMBER: _ClassVar[int]
    GOT_FIELD_NUMBER: _ClassVar[int]
    CONTROL_CLAIMED_FIELD_NUMBER: _ClassVar[int]
    CONTROL_GOT_FIELD_NUMBER: _ClassVar[int]
    PARTNERS_FIELD_NUMBER: _ClassVar[int]
    RAN_OTHERWISE_FIELD_NUMBER: _ClassVar[int]
    PARTNER_HOSTS_FIELD_NUMBER: _ClassVar[int]
    COMPARED_ALL_IT_LEFT_FIELD_NUMBER: _ClassVar[int]
    LOGGED_ALL_IT_READ_FIELD_NUMBER: _ClassVar[int]
    UNMATCHED_FIELD_NUMBER: _ClassVar[int]
    at: _evidence_pb2.Point
    replayer: _evidence_pb2.Chip
    problem: str
    chip: _evidence_pb2.Chip
    claimed: str
    got: str
    control_claimed: str
    control_got: str
    partners: _containers.RepeatedCompositeFieldContainer[_evidence_pb2.Chip]
    ran_otherwise: bool
    partner_hosts: _containers.RepeatedScalarFieldContainer[str]
    compared_all_it_left: bool
    logged_all_it_read: bool
    unmatched: bool
    def __init__(self, at: _Optional[_Union[_evidence_pb2.Point, _Mapping]] = ..., replayer: _Optional[_Union[_evidence_pb2.Chip, _Mapping]] = ..., problem: _Optional[str] = ..., chip: _Optional[_Union[_evidence_pb2.Chip, _Mapping]] = ..., claimed: _Optional[str] = ..., got: _Optional[str] = ..., control_claimed: _Optional[str] = ..., control_got: _Optional[str] = ..., partners: _Optional[_Iterable[_Union[_evidence_pb2.Chip, _Mapping]]] = ..., ran_otherwise: _Optional[bool] = ..., partner_hosts: _Optional[_Iterable[str]] = ..., compared_all_it_left: _Optional[bool] = ..., logged_all_it_read: _Optional[bool] = ..., unmatched: _Optional[bool] = ...) -> None: ...

class LoggedAttempt(_message.Message):
    __slots__ = ("state", "log_folder", "chips", "stretch_steps", "launch", "on_own_disks", "block_ranks")
    STATE_FIELD_NUMBER: _ClassVar[int]
    LOG_FOLDER_FIELD_NUMBER: _ClassVar[int]
    CHIPS_FIELD_NUMBER: _ClassVar[int]
    STRETCH_STEPS_FIELD_NUMBER: _ClassVar[int]
    LAUNCH_FIELD_NUMBER: _ClassVar[int]
    ON_OWN_DISKS_FIELD_NUMBER: _ClassVar[int]
    BLOCK_RANKS_FIELD_NUMBER: _ClassVar[int]
    state: _evidence_pb2.LogState
    log_folder: str
    chips: _containers.RepeatedCompositeFieldContainer[_evidence_pb2.Chip]
    stretch_steps: int
    launch: str
    on_own_disks: bool
    block_ranks: int
    def __init__(self, state: _Optional[_Union[_evidence_pb2.LogState, _Mapping]] = ..., log_folder: _Optional[str] = ..., chips: _Optional[_Iterable[_Union[_evidence_pb2.Chip, _Mapping]]] = ..., stretch_steps: _Optional[int] = ..., launch: _Optional[str] = ..., on_own_disks: _Optional[bool] = ..., block_ranks: _Optional[int] = ...) -> None: ...
