package client

import (
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// originFolders has the folders of the runs that a run descends from, by their paths and keys. Each is read once.
type originFolders map[[2]string]*originFolder

type originFolder struct {
	facts *outbox.Folder // nil if it is out of reach
	marks []judge.Mark
}

// marksOn returns what those folders hold against some origins. One that is out of reach is left to the service.
func (read originFolders) marksOn(origins []*pb.Origin) []judge.Mark {
	marks := make([]judge.Mark, len(origins))
	for i, origin := range origins {
		for o := origin; o.GetLineage() != nil; o = o.Earlier {
			if folder := read.folderOf(o); folder.facts != nil {
				marks[i] = marks[i].Or(judge.MarkOf(folder.facts.StandingsOf(folder.marks, o.Lineage)[0]))
			}
		}
	}
	return marks
}

func (read originFolders) folderOf(o *pb.Origin) *originFolder {
	place := [2]string{o.Folder, o.Key}
	if read[place] != nil {
		return read[place]
	}
	folder := &originFolder{}
	read[place] = folder // Runs may form a circle.
	if o.Folder != "" {
		folder.facts = outbox.Read(o.Folder, o.Key)
	}
	if folder.facts != nil {
		folder.marks = read.marksOn(folder.facts.Origins)
	}
	return folder
}
