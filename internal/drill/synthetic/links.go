package synthetic

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// linkEnd is a chip as a sender, or as a receiver.
type linkEnd struct {
	chip
	output string
}

func (s injection) onLink() bool { return s.output == "sent" || s.output == "received" }

// accuseLinks returns the case files of the messages that a chip damaged. The first time, its peers
// are on the hosts that follow its own. After that it has a new relay each time, and the third time
// singles it out, after which its links are forgotten.
func (j *Job) accuseLinks(step int, s injection) (caseFiles []*caseFile) {
	end, at := linkEnd{s.chip, s.output}, &pb.Point{Attempt: j.lineage.Attempt, Step: uint32(step)}
	earlier, peers := j.accusedLinks[end], max(s.peers, 1)
	if len(earlier) > 0 {
		peers = 1
	}
	var links []*pb.Link
	for i := range min(peers, j.Hosts-1) {
		peer := chip{j.slots[(j.slotOf[s.host]+1+(j.linksOf[end]+i)%(j.Hosts-1))%j.Hosts], s.index}
		link := &pb.Link{At: at, Sender: s.of(j.ID), Receiver: peer.of(j.ID), Sent: digest(j.lineage.State, end, i)}
		link.Arrived = digest(link.Sent, "damaged")
		if len(earlier) > 0 {
			link.ReceiverChosen = earlier[0].At
		}
		if s.output == "received" {
			link.Sender, link.Receiver, link.SenderChosen, link.ReceiverChosen = link.Receiver, link.Sender, link.ReceiverChosen, nil
		}
		links = append(links, link)
	}
	singledOut := len(earlier) > 0 && earlier[0].At != earlier[len(earlier)-1].At
	for i, link := range links {
		file := &caseFile{worker: s.chip, CaseFile: &pb.CaseFile{
			Work:     &pb.Work{Attempt: at.Attempt, Step: at.Step, Kind: pb.Work_message, Inputs: link.Sent},
			Links:    slices.Concat(links[i:], links[:i], earlier),
			Suspects: []*pb.Chip{link.Sender, link.Receiver},
		}}
		if singledOut {
			file.Suspects = []*pb.Chip{s.of(j.ID)}
		}
		caseFiles = append(caseFiles, file)
	}
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(l *pb.Link) bool { return l.At != earlier[0].At })
	j.accusedLinks[end], j.linksOf[end] = append(links, earlier...), j.linksOf[end]+len(links)
	if singledOut {
		delete(j.accusedLinks, end)
	}
	return caseFiles
}
